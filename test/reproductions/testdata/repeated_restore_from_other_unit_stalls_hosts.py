#!/usr/bin/python3
"""After a restore that has found only a removed unit is repeated with the present one, every running host refuses the cluster until it reboots.

Steps: the only unit stops. unit1 is added, and unit0 is removed. A guest saves a block. The server is destroyed, and unit0 starts.
A restore runs with the server's first config.toml, and the host adopts its history. unit0 stops, and the restore is repeated with the current config.toml.
Expected: the host serves the block. --control uses the current config.toml both times.
"""
from pathlib import Path

import nbd
from cluster import read_with_timeout, wait_until
from deployment import Deployment
from load import run_main

SAVED_DATA = b"a" * 4096


def restore_servers(cluster: Deployment) -> None:
    status, output = cluster.restore_metadata()
    assert status == 0, output


def main(is_control: bool) -> bool:
    with Deployment(replica_counts=(1,), server_count=1, host_count=1, unit_size="256MiB") as cluster:
        config_path = Path(cluster.nodes["server0"]["config"])
        first_config = config_path.read_text()
        cluster.run_command("image", "create", "earlier", "--size=1MiB")
        cluster.stop_node("unit0a")
        cluster.describe_node("unit1a", "unit", "unit1")
        cluster.generate_configuration()
        cluster.start_listening_unit("unit1a")
        cluster.run_command("unit", "add", "unit1")
        cluster.run_command("unit", "drain", "unit0", "--no-wait")
        assert wait_until(lambda: cluster.try_command("unit", "remove", "unit0")[0] == 0, 60), cluster.try_command("unit", "remove", "unit0")
        cluster.run_command("image", "create", "later", "--size=1MiB")
        guest = cluster.connect_export("host0", "later", 60)
        guest.pwrite(SAVED_DATA, 0, nbd.CMD_FLAG_FUA)
        guest.shutdown()
        current_config = config_path.read_text()
        cluster.destroy_servers()
        if not is_control:
            cluster.start_listening_unit("unit0a")
            config_path.write_text(first_config)
        restore_servers(cluster)
        assert wait_until(lambda: "the cluster was restored" in cluster.read_log("host0", 0), 60), cluster.read_log("host0")
        cluster.destroy_servers()
        if not is_control:
            cluster.stop_node("unit0a")
        config_path.write_text(current_config)
        restore_servers(cluster)

        def is_refused() -> bool:
            return "refusing the leader" in cluster.read_log("host0", 0)

        assert wait_until(lambda: is_refused() or cluster.read_log("host0", 0).count("the cluster was restored") > 1, 60), cluster.read_log("host0")
        guest = cluster.connect_export("host0", "later", 10 if is_refused() else 60)
        print(cluster.summarize_status())
        return guest is None or read_with_timeout(guest, len(SAVED_DATA), 0, 60) != ("ok", SAVED_DATA)


run_main(main)
