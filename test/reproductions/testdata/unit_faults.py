"""Holds the writes of a unit with fault injection."""
import base64
import json
import time
import urllib.request


def call_fault_api(metrics_url, path, faults=None):
    url = metrics_url.removesuffix("/metrics") + path
    request = urllib.request.Request(url, json.dumps(faults).encode(), {"Content-Type": "application/json"}, method="PUT") if faults else url
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
        return response.read()


def set_writes_held(cluster, are_held):
    call_fault_api(cluster.nodes["unit0"]["metrics_url"], "/faults/unit", {"are_writes_held": are_held})


def set_disk_full(cluster, is_full: bool) -> None:
    call_fault_api(cluster.nodes["unit0"]["metrics_url"], "/faults/unit", {"is_disk_full": is_full})


def hold_next_write(metrics_url, start_write, data_prefix: bytes = b""):
    """Call start_write, and return once the unit holds a write that starts with data_prefix. Without one, that may be a write of the archive."""
    call_fault_api(metrics_url, "/faults/unit", {"are_writes_held": True, "held_data_prefix": base64.b64encode(data_prefix).decode()})
    start_write()
    deadline = time.monotonic() + 60
    while not json.loads(call_fault_api(metrics_url, "/faults/counters"))["held_command_count"]:
        if time.monotonic() > deadline:
            raise TimeoutError("the unit holds no write after 60 s")
        time.sleep(0.01)
