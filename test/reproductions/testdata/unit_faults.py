"""Holds the writes of unit0 in a cluster with --fault-injection."""
import json
import urllib.request


def set_writes_held(cluster, are_held):
    url = cluster.nodes["unit0"]["metrics_url"].removesuffix("/metrics") + "/faults/unit"
    request = urllib.request.Request(url, json.dumps({"are_writes_held": are_held}).encode(), {"Content-Type": "application/json"}, method="PUT")
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).close()
