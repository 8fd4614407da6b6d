"""Builds an earlier release from the repository's history."""
import atexit
import shutil
import subprocess
import tempfile


def build_release(commit):
    """Return the path of the binary of commit. It is deleted when the script exits."""
    directory = tempfile.mkdtemp()
    atexit.register(shutil.rmtree, directory)
    subprocess.run(f"git archive {commit} | tar -x -C {directory} && go build -C {directory} -trimpath ./cmd/fencefs", shell=True, check=True)
    return f"{directory}/fencefs"
