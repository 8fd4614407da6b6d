package migration_test

import "testing"

// createScript creates and syncs numbered files until it fails, and counts them in guest memory.
const createScript = `mkdir -p /disk /expected
mount -t ext4 -o errors=remount-ro /dev/vda /disk
echo 0 > /expected/count
(
	count=0
	while echo "content $count" | dd of=/disk/$count conv=fsync 2>/dev/null; do
		count=$((count + 1))
		echo $count > /expected/next && mv /expected/next /expected/count
	done
	touch /expected/failed
) > /dev/null 2>&1 &`

const createProgressScript = `target=$(($(cat /expected/count) + 10))
while [ $(cat /expected/count) -lt $target ]; do [ ! -e /expected/failed ]; sleep 0.1; done`

// TestTakeoverKeepsEverySyncedFile starts a guest on another host while its first copy,
// whose host has lost only the servers, still writes to the units.
func TestTakeoverKeepsEverySyncedFile(t *testing.T) {
	t.Parallel()
	for _, format := range []string{"raw", "qcow2"} {
		t.Run(format, func(t *testing.T) {
			t.Parallel()
			s := createScenario(t, format)
			old := s.startMachine(0, false)
			old.Runf("%s\n%s", createScript, createProgressScript)
			heal := s.cluster.CutFromServers(s.cluster.Agents[0])
			old.Runf("%s", createProgressScript)

			s.machine, s.agentIndex = s.startMachine(1, false), 1
			s.machine.Runf("mkdir -p /disk /expected; mount -t ext4 /dev/vda /disk; ls /disk > /dev/null")
			s.machine.Runf("echo new > /disk/successor; sync")
			heal()
			syncedCount := old.Runf("while [ ! -e /expected/failed ]; do sleep 0.1; done; cat /expected/count")
			old.Kill()
			s.machine.Runf(`echo 3 > /proc/sys/vm/drop_caches
				for index in $(seq 0 $((%s - 1))); do
					read content < /disk/$index
					[ "$content" = "content $index" ] || { echo "file $index has '$content'"; exit 1; }
				done
				touch /expected/finished`, syncedCount)
			s.checkFileSystem()
		})
	}
}
