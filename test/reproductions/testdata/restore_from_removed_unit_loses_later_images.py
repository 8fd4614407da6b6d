#!/usr/bin/python3
"""A restore that finds only a unit that was removed while it was down restores the metadata from before that, although a running host has used a later unit.

Steps: the only unit stops. unit1 is added, and unit0 is removed. A guest saves a block of a new image. The server is destroyed, and unit0 starts.
The restore runs with the server's first config.toml, which lists only unit0.
Expected: the restore is refused or has the image. Otherwise that host stops the cluster, and the advice of 'fencefs recover' brings the image back.
--control uses the current config.toml. --accept-data-loss follows the other advice, after which the cluster serves without the image.
--later-host starts that host only after unit0 has stopped, so that the restored metadata lacks it.
"""
import signal
import sys
from pathlib import Path

import nbd
from cluster import read_with_timeout, wait_until
from deployment import Deployment
from load import run_main


def main(is_control: bool) -> bool:
    with Deployment(replica_counts=(1,), server_count=1, host_count=1, unit_size="256MiB") as cluster:
        assert wait_until(lambda: "exporting images" in cluster.read_log("host0", 0), 60)  # The next command archives its key.
        if "--later-host" in sys.argv:
            cluster.stop_node("host0", signal.SIGTERM)
        cluster.run_command("image", "create", "earlier", "--size=1MiB")
        config_path = Path(cluster.nodes["server0"]["config"])
        first_config = config_path.read_text()
        cluster.stop_node("unit0a")
        cluster.describe_node("unit1a", "unit", "unit1")
        cluster.generate_configuration()
        cluster.start_listening_unit("unit1a")
        cluster.run_command("unit", "add", "unit1")
        cluster.run_command("unit", "drain", "unit0", "--no-wait")
        assert wait_until(lambda: cluster.try_command("unit", "remove", "unit0")[0] == 0, 20), cluster.try_command("unit", "remove", "unit0")
        if "--later-host" in sys.argv:
            cluster.start_node("host0")
        cluster.run_command("image", "create", "later", "--size=1MiB")
        guest = cluster.connect_export("host0", "later")
        guest.pwrite(b"a" * 4096, 0, nbd.CMD_FLAG_FUA)
        current_config = config_path.read_text()
        cluster.destroy_servers()
        cluster.start_listening_unit("unit0a")
        if not is_control:
            config_path.write_text(first_config)
        status, output = cluster.restore_metadata()
        print(output)
        assert status == 0 or not is_control
        if status != 0:
            return False
        assert wait_until(lambda: "the cluster was restored" in cluster.read_log("host0", 0), 60), cluster.read_log("host0")
        if not is_control:
            if not wait_until(lambda: "a later unit" in cluster.try_command("recover")[1], 60):
                return True
            print(cluster.try_command("recover")[1])
            assert not cluster.wait_for_health(1)
            cluster.destroy_servers()
            if "--accept-data-loss" in sys.argv:
                assert cluster.restore_metadata("--accept-data-loss")[0] == 0 and cluster.wait_for_health()
                return read_with_timeout(cluster.connect_export("host0", "earlier"), 4096, 0, 30)[0] != "ok"
            cluster.stop_node("unit0a")
            config_path.write_text(current_config)
            status, output = cluster.restore_metadata()
            assert status == 0, output
        assert cluster.wait_for_health()
        names = [image["name"] for image in cluster.query_json("image", "list")]
        print("images:", names)
        return "later" not in names


run_main(main)
