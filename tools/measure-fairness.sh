#!/bin/bash
# Measures a guest that syncs each 4 KiB write, alone and beside a guest with large requests, on one mirrored unit.
# Usage: measure-fairness.sh FENCEFS DIRECTORY [MILLISECONDS_PER_CASE]. It needs fio and jq, and up to 8 GiB under DIRECTORY.
set -eu
fencefs=$1 directory=$(mktemp -d -p "$2") duration_ms=${3:-3000}
export FENCEFS_CONFIG=$directory/admin.toml
"$fencefs" up --dir "$directory" --units 1 --unit-replicas 2 --unit-engine ring --unit-size 16GiB --hosts 2 > "$directory.log" 2>&1 &
cluster_pid=$!
trap 'kill $cluster_pid; wait; rm -rf "$directory" "$directory".*' EXIT
until "$fencefs" status 2> /dev/null | grep -q '^Health: *healthy' && [ -s "$directory/cluster.json" ]; do
	kill -0 $cluster_pid
	sleep 0.2
done

# run_fio IMAGE HOST OPTION...: prints the job's result as JSON.
run_fio() {
	local socket
	socket=$(sed -n "s/^nbd_socket = '\(.*\)'/\1/p" "$directory/$2/config.toml")
	fio --name="$1" --ioengine=nbd --uri="nbd+unix:///$1?socket=$socket" --output-format=json --verify_state_save=0 "${@:3}" | sed -n '/^{/,$p' | jq -e '.jobs[0] | select(.error == 0)'
}

run_neighbor() {
	run_fio neighbor host0 --rw=randwrite --bs=4k --size=16M --fsync=1 --time_based --runtime="${duration_ms}ms" --verify=crc32c --do_verify=0 |
		jq -r '.sync.lat_ns.percentile as $ns | "\(.write.iops | floor)/s, p50 \($ns."50.000000" / 1000 | floor), p99 \($ns."99.000000" / 1000 | floor) us"'
}

# run_bulk HOST OPTION...
run_bulk() {
	run_fio "bulk-$1" "$1" --size=256M --time_based --runtime="$((duration_ms + 700))ms" "${@:2}" | jq -r '"\((.read.bw + .write.bw) / 1024 | floor) MiB/s"'
}

# measure_case NAME HOST OPTION...
measure_case() {
	run_bulk "${@:2}" > "$directory.bulk" &
	local bulk_pid=$! neighbor
	sleep 0.3
	neighbor=$(run_neighbor)
	wait $bulk_pid
	echo "$1, $2: $neighbor; $(cat "$directory.bulk")"
}

"$fencefs" image create neighbor --size 16MiB
run_fio neighbor host0 --rw=write --bs=4k --size=16M --verify=crc32c --end_fsync=1 > /dev/null
for host in host0 host1; do
	"$fencefs" image create "bulk-$host" --size 2GiB
	run_fio "bulk-$host" $host --rw=write --bs=1M --iodepth=16 --size=256M --end_fsync=1 > /dev/null
done
sleep 2
echo "writer alone: $(run_bulk host0 --rw=write --bs=1M --iodepth=16)"
echo "neighbor alone: $(run_neighbor)"
for host in host0 host1; do
	measure_case "1 MiB writes" $host --rw=write --bs=1M --iodepth=16
	measure_case "32 MiB writes" $host --rw=write --bs=32M
	measure_case "32 MiB reads" $host --rw=read --bs=32M
done
echo "neighbor alone: $(run_neighbor)"
measure_case "first writes" host1 --rw=write --bs=1M --iodepth=16 --offset=256M --size=1792M

run_fio neighbor host0 --rw=read --bs=4k --size=16M --iodepth=16 --verify=crc32c > /dev/null
run_neighbor > /dev/null &
run_fio bulk-host1 host1 --rw=write --bs=4M --iodepth=4 --size=128M --verify=crc32c > /dev/null
wait $!
echo "the data is correct"
