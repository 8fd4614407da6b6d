package san

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/test/interop/guest"
)

const targetPrefix, chapUser = "iqn.2003-01.org.linux-iscsi.test:", "user"

// lioMachine is a Linux guest that exports logical units through LIO.
type lioMachine struct {
	*guest.Machine
	portal string
}

func startLIO(t *testing.T) lioMachine {
	machine := guest.Start(t, guest.BuildImage(t, guest.Linux612, guest.Contents{
		Modules:  []string{"configfs", "crct10dif_generic", "md5", "target_core_file", "target_core_iblock", "iscsi_target_mod", "loop", "dm_thin_pool"},
		Programs: []string{"dmsetup"},
	}), guest.Options{MemoryMiB: 2048})
	machine.Runf("mount -t configfs configfs /sys/kernel/config; mkdir -p /var/target/pr /etc/target/pr")
	// QEMU drops a SYN whose ARP request is unanswered for 1 s, and repeats it only after a login's timeout.
	// So it learns the guest's address from the guest's own request, and the guest answers none, which proves that.
	machine.Runf("echo 8 > /proc/sys/net/ipv4/conf/eth0/arp_ignore; ping -c 1 -W 600 %s", guest.HostAddress)
	var output string
	for _, command := range []string{"hostfwd_add tcp:127.0.0.1:0-10.0.2.15:3260", "info usernet"} {
		require.NoError(t, machine.Execute("human-monitor-command", map[string]string{"command-line": command}, &output))
	}
	match := regexp.MustCompile(`127\.0\.0\.1 +(\d+)`).FindStringSubmatch(output)
	if match == nil {
		t.Fatalf("no forwarded port in %q", output)
	}
	return lioMachine{machine, "127.0.0.1:" + match[1]}
}

// lioTarget is a target with one logical unit. Apart from its fields, it has LIO's default settings.
type lioTarget struct {
	machine lioMachine
	name    string
	// backstore is a directory of LIO's core, and control the parameters of a device in it.
	backstore, control string
	attribute          string // NAME=VALUE, or empty.
	chapSecret         string // Empty for no authentication.
}

// newFileTarget returns a target on a file that starts with data, and whose writes go through the page cache.
func (m lioMachine) newFileTarget(name string, sizeMiB int) *lioTarget {
	m.Runf("yes residue | head -c 8388608 > /tmp/%[1]s; truncate -s %[2]dM /tmp/%[1]s", name, sizeMiB)
	control := fmt.Sprintf("fd_dev_name=/tmp/%s,fd_dev_size=%d,fd_buffered_io=1", name, sizeMiB<<20)
	return &lioTarget{machine: m, name: name, backstore: "fileio_0", control: control}
}

// newThinTarget returns a target on a dm-thin volume of 32 MiB, which ignores discards of less than its 64 KiB chunks.
func (m lioMachine) newThinTarget(name string) *lioTarget {
	m.Runf(`truncate -s 8M /tmp/metadata; truncate -s 40M /tmp/data
		losetup /dev/loop0 /tmp/metadata; losetup /dev/loop1 /tmp/data
		dmsetup --noudevsync create pool --table '0 81920 thin-pool /dev/loop0 /dev/loop1 128 0'
		dmsetup message pool 0 'create_thin 0'
		dmsetup --noudevsync create volume --table '0 65536 thin /dev/dm-0 0'`)
	return &lioTarget{machine: m, name: name, backstore: "iblock_0", control: "udev_path=/dev/dm-1", attribute: "emulate_tpws=1"}
}

func (l *lioTarget) getURL() string {
	credentials := ""
	if l.chapSecret != "" {
		credentials = chapUser + "%" + l.chapSecret + "@"
	}
	return fmt.Sprintf("iscsi://%s%s/%s%s/0", credentials, l.machine.portal, targetPrefix, l.name)
}

func (l *lioTarget) runScript(script string) error {
	_, err := l.machine.Try(fmt.Sprintf(`cd /sys/kernel/config/target
		serial=%x disk=$PWD/core/%s/%s group=$PWD/iscsi/%s%[3]s/tpgt_1 control=%[5]s attribute=%s user=%s secret=%s
		%s`, l.name, l.backstore, l.name, targetPrefix, l.control, l.attribute, chapUser, l.chapSecret, script))
	return err
}

// start exports the logical unit. Like targetctl, it restores the reservations that LIO has stored.
func (l *lioTarget) start() error {
	return l.runScript(`mkdir -p $disk
		echo $control > $disk/control
		echo 1 > $disk/enable
		echo $serial > $disk/wwn/vpd_unit_serial
		[ -z $attribute ] || echo ${attribute#*=} > $disk/attrib/${attribute%=*}
		cat $(cat dbroot)/pr/aptpl_$serial 2> /dev/null | tr -d '\0' |
			awk '/^PR_REG_START/ { entry = ""; next } /^PR_REG_END/ { print substr(entry, 2); next } { entry = entry "," $0 }' |
			while read -r entry; do printf %s "$entry" > $disk/pr/res_aptpl_metadata; done
		mkdir -p $group/lun/lun_0 $group/np/10.0.2.15:3260
		ln -s $disk $group/lun/lun_0/disk
		cd $group
		echo 0 | tee attrib/authentication attrib/demo_mode_write_protect
		if [ $secret ]; then printf $user > auth/userid; printf $secret > auth/password; echo 1 > attrib/authentication; fi
		echo 1 | tee attrib/generate_node_acls attrib/cache_dynamic_acls enable`)
}

// stop ends all sessions and removes the target and its device from the kernel.
func (l *lioTarget) stop() error {
	return l.runScript(`echo 0 > $group/enable
		rm $group/lun/lun_0/disk
		rmdir $group/lun/lun_0 $group/np/* $group ${group%/*} $disk`)
}

// forgetReservations deletes what a stopped target has stored.
func (l *lioTarget) forgetReservations() error {
	return l.runScript("rm $(cat dbroot)/pr/aptpl_$serial")
}
