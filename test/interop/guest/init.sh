#!/bin/busybox sh
# Process 1 of a test guest. It sets the machine up, and then runs the scripts
# that Machine.Try writes to the second serial port, one base64 line each.
/bin/busybox --install -s /bin
export PATH=/sbin:/bin LD_LIBRARY_PATH=/lib
chmod 755 /
mkdir -p /proc /sys /dev /tmp /mnt /run/lock /etc/iscsi
mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t devtmpfs devtmpfs /dev
echo root:x:0:0:root:/:/bin/sh > /etc/passwd

# A module for a CPU feature that the guest lacks fails to load; its generic twin follows.
for module in /modules/*; do insmod "$module"; done

ip link set lo up
ip link set eth0 up
ip address add 10.0.2.15/24 dev eth0

exec 3<> "$script_port" # From the kernel's command line.
stty raw -echo <&3
echo ready >&3
# BusyBox's read drops a partial line at SIGCHLD, which process 1 gets for every orphan. A subshell gets none.
(
	while read -r script <&3; do
		# A background process of an earlier script keeps writing to the unlinked file.
		rm -f /run/output
		sh -e -c "$(echo "$script" | base64 -d)" < /dev/null > /run/output 2>&1 3>&-
		echo "$? $(base64 -w 0 /run/output)" >&3
	done
)
exit
