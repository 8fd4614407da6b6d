#!/usr/bin/python3
"""After a restore of metadata that precedes a replica's replacement, 'status' advises erasing the only intact copy of a block.

Steps: a block of the primary is corrupt. The secondary's machine fails, and healing replaces it, without that block. The machine returns,
and healing keeps its copy. The servers are lost, and the metadata is restored from a backup from before the replacement. The operator runs each
'disk erase' that 'status' advises. An archive lacks the replacement too for up to 10 s, and the restore then needs no flag.
Expected: 'status' still says that the slot may have the only intact copy.
--control takes the backup after the replacement.
"""
import os
import re

from cluster import KIB, MIB, read_with_timeout, wait_until
from healing import HealingCluster
from load import run_main
from store_files import list_data_paths, read_stored_blocks, wait_for_destaging


def main(is_control: bool) -> bool:
    with HealingCluster(1) as cluster:
        backup_path = f"{cluster.directory}/metadata.backup"
        cluster.make_primary("unit0a")
        cluster.run_command("image", "create", "vm", "--size=4MiB")
        cluster.write_image("vm", saved_data := os.urandom(4 * MIB))
        cluster.run_command("backup", backup_path)
        wait_for_destaging(cluster.nodes["unit0a"], saved_data)
        assert cluster.flip_stored_bit("unit0a", block := saved_data[MIB:MIB + 4 * KIB])
        cluster.stop_node("unit0b")
        cluster.wait_for_replacement("unit0b")
        cluster.start_listening_unit("unit0b")
        assert wait_until(lambda: "only intact copy" in cluster.run_command("status", check=False), 60)
        if is_control:
            cluster.run_command("backup", "--overwrite", backup_path)
        cluster.restore_with_advised_flags(backup_path, "--discard-later-changes")
        assert wait_until(lambda: re.search("slot unit0b (keeps|may have)", cluster.run_command("status")), 60)
        print(status := cluster.run_command("status"))
        for name in re.findall(r"run 'fencefs disk erase (\w+)'", status):
            cluster.run_command("disk", "erase", name)
        print("read:", read_with_timeout(cluster.connect_export("host0", "vm"), 4 * MIB, 0, 60)[0])
        return not any(block in read_stored_blocks(path).values() for node in cluster.nodes.values() if node["role"] == "unit"
                       for path in list_data_paths(node) if path.exists())


run_main(main)
