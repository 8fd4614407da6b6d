"""Damage to the files of a replica's store, for the log engine and for the ring. node is an entry of Cluster.nodes."""
import os
import time
from pathlib import Path
from typing import Any

BLOCK_SIZE, SECTOR_SIZE, RING_REGION_SIZE = 4096, 512, 1 << 20
RING_TABLES = ("table-00000-0", "table-00000-1")
Node = dict[str, Any]


def get_store_path(node: Node, name: str = "") -> Path:
    return Path(node["data_directory"], "store", name)


def is_ring(node: Node) -> bool:
    return get_store_path(node, "ring").exists()


def list_data_paths(node: Node) -> list[Path]:
    return [get_store_path(node, "ring"), *get_store_path(node).glob("home-*")] if is_ring(node) else [get_store_path(node, "log")]


def write_file_range(path: Path, offset: int, data: bytes) -> None:
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), data, offset)
        os.fsync(file.fileno())


def read_stored_blocks(path: Path) -> dict[int, bytes]:
    """Return the blocks of a sparse file that are not zeros, by their offset."""
    blocks, offset = {}, 0
    with path.open("rb", buffering=0) as file:
        while True:
            try:
                offset = file.seek(offset, os.SEEK_DATA)
            except OSError:
                return blocks
            if (block := file.read(BLOCK_SIZE)).count(0) < len(block):
                blocks[offset] = block
            offset += BLOCK_SIZE


def flip_stored_bits(node: Node, data: bytes, bit_count: int = 1) -> list[tuple[Path, int]]:
    """Flip bit_count bits in each stored copy of each block of data, and return their paths and offsets."""
    selected, locations = {data[offset:offset + BLOCK_SIZE] for offset in range(0, len(data), BLOCK_SIZE)}, []
    for path in list_data_paths(node):
        for offset, block in read_stored_blocks(path).items():
            if block in selected:
                write_file_range(path, offset + 2000, bytes([block[2000] ^ (2 ** bit_count - 1)]))
                locations.append((path, offset))
    return locations


def wait_for_destaging(node: Node, data: bytes) -> None:
    """Return once a running ring has the last block of data at home. The log engine has no such step."""
    deadline, home_path = time.monotonic() + 60, get_store_path(node, "home-00000")
    while is_ring(node) and data[-BLOCK_SIZE:] not in read_stored_blocks(home_path).values():
        if time.monotonic() > deadline:
            raise RuntimeError(f"{home_path} lacks a block after 60 s")
        time.sleep(0.5)


def read_ring_tables(node: Node) -> dict[int, bytes]:
    return read_stored_blocks(get_store_path(node, RING_TABLES[0]))


def damage_ring_tables(node: Node, old_pages: dict[int, bytes] | None = None) -> None:
    """Give each page of both copies of the table its content in old_pages, or else zeros."""
    offsets = read_ring_tables(node)
    if not offsets:
        raise RuntimeError(f"the table of {node['name']} has no page")
    for name in RING_TABLES:
        for offset in offsets:
            write_file_range(get_store_path(node, name), offset, (old_pages or {}).get(offset, bytes(BLOCK_SIZE)))


def list_table_sectors(node: Node, table_name: str) -> list[int]:
    """Return the offsets of the sectors of a table of the log engine that mostly have entries of written blocks."""
    content = get_store_path(node, table_name).read_bytes()
    return [offset for offset in range(BLOCK_SIZE, len(content), SECTOR_SIZE) if content[offset:offset + SECTOR_SIZE].count(0) < SECTOR_SIZE // 2]


def damage_entries(node: Node, table_name: str, data: bytes, sector_offset: int | None = None) -> None:
    """Zero a sector of the log engine's table_name: the one at sector_offset, or one in the middle.

    The ring rebuilds its table without a mirror. So it loses 63 blocks from the middle of data, and both copies of a sector in each other page.
    """
    if not is_ring(node):
        offsets = list_table_sectors(node, table_name)
        write_file_range(get_store_path(node, table_name), sector_offset or offsets[len(offsets) // 2], bytes(SECTOR_SIZE))
        return
    locations = flip_stored_bits(node, bytes(data[len(data) // 2 + BLOCK_SIZE:][:63 * BLOCK_SIZE]))
    if not locations:
        raise RuntimeError(f"{node['name']} does not store the data")
    spared_offsets = {offset // RING_REGION_SIZE * BLOCK_SIZE for path, offset in locations if path.name != "ring"}
    for offset in read_ring_tables(node).keys() - spared_offsets:
        for name in RING_TABLES:
            write_file_range(get_store_path(node, name), offset, bytes(SECTOR_SIZE))
