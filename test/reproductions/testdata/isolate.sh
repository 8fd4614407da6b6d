#!/bin/sh
# Usage: unshare --net --mount isolate.sh DIRECTORY PROGRAM...
# Runs PROGRAM with DIRECTORY as its TMPDIR. That is ext4 on a disk in memory, so the units take
# the code paths of a disk, and the duration of a sync does not depend on the machine's other I/O.
set -e
directory=$1
shift
ip link set lo up
mount -t tmpfs tmpfs "$directory"
truncate --size=128G "$directory/disk"
mkfs.ext4 -q -m0 -N 100000 -J size=64 -E lazy_itable_init,lazy_journal_init "$directory/disk"
mount -o loop,discard,noinit_itable "$directory/disk" "$directory"
chmod 1777 "$directory"
mkdir "$directory/fencefs-lab"
ln -s "${TMPDIR:-/tmp}/fencefs-lab/kernel612" "${TMPDIR:-/tmp}/fencefs-lab/pkg" "$directory/fencefs-lab" # See kernel/setup.sh.
echo started
TMPDIR=$directory exec "$@"
