#!/usr/bin/python3
"""A pair without slots loses its primary's disk while its secondary is behind. No flag restores from that secondary, and the advice is to give up every image.

Steps: save 8 MiB. The secondary is killed, and one block is overwritten. The primary's disk is lost, and the secondary returns.
Run 'fencefs recover', and then the restore with '--old-replica' for the secondary, and with every other flag but '--lost-unit'.
Expected: the restore succeeds, and the image has its 8 MiB without that block's overwrite.
--control makes both replicas slots, by giving the cluster a spare one.
"""
from cluster import MIB, wait_until
from disaster import destroy_node
from healing import HealingCluster
from load import run_main

DATA = b"A" * 8 * MIB


def main(is_control: bool) -> bool:
    with HealingCluster(int(is_control)) as cluster:
        if is_control:
            cluster.run_command("healing", "pause")
        cluster.run_command("image", "create", "vm", f"--size={len(DATA)}")
        cluster.write_image("vm", DATA)
        cluster.make_primary("unit0a")
        cluster.stop_node("unit0b")
        cluster.write_image("vm", b"B" * 4096)
        cluster.run_command("backup", f"{cluster.directory}/backup")  # Stands for the archive on another unit.
        destroy_node(cluster, "unit0a")
        cluster.start_listening_unit("unit0b")
        assert wait_until(lambda: "unit0a does not answer" in cluster.run_command("recover", check=False), 60)
        print(cluster.run_command("recover"))
        if cluster.restore_metadata(f"{cluster.directory}/backup", "--old-replica=unit0b", "--lost-replica=unit0a", "--accept-data-loss").returncode:
            return True
        assert wait_until(lambda: cluster.run_command("recover", "--apply", check=False).startswith("Nothing waits"), 60)
        return cluster.capture_output("image", "export", "vm", "-") != DATA


run_main(main)
