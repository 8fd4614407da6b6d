"""Builds an earlier release from the repository's history."""
import atexit
import shutil
import signal
import subprocess
import sys
import tempfile
import time


def build_release(commit):
    """Return the path of the binary of commit. It is deleted when the script exits."""
    directory = tempfile.mkdtemp()
    atexit.register(shutil.rmtree, directory)
    subprocess.run(f"git archive {commit} | tar -x -C {directory} && go build -C {directory} -trimpath ./cmd/fencefs", shell=True, check=True)
    return f"{directory}/fencefs"


def restart_with_binary(cluster, binary: str) -> None:
    """Stop the nodes that still run, and start all with binary. The replicas start last, 2 s apart, in the order of their names."""
    for name in list(cluster.pidfds):
        cluster.stop_node(name, signal.SIGTERM)
    for name in sorted(cluster.nodes):
        cluster.nodes[name]["argv"][0] = binary
        cluster.start_node(name)
        time.sleep(2 * name.startswith("unit"))


def find_release(commit: str) -> str:
    """Return the binary that --release=PATH names, or else build commit."""
    return next((word.removeprefix("--release=") for word in sys.argv if word.startswith("--release=")), None) or build_release(commit)
