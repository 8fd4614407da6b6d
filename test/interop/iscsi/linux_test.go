package iscsi_test

import (
	"io"
	"net"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/unit/unittest"
	"github.com/fencefs/fencefs/test/interop/guest"
)

// forwardToGuest returns an address at which a guest reaches address.
func forwardToGuest(t *testing.T, address string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	copyBytes := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		destination.Close()
	}
	go func() {
		for guestConn, err := listener.Accept(); err == nil; guestConn, err = listener.Accept() {
			unitConn, err := net.Dial("tcp", address)
			if err != nil {
				guestConn.Close()
				continue
			}
			go copyBytes(guestConn, unitConn)
			go copyBytes(unitConn, guestConn)
		}
	}()
	return strings.Replace(listener.Addr().String(), "127.0.0.1", guest.HostAddress, 1)
}

// The Linux initiator logs in at the secondary with CHAP and both digests, and is redirected.
// When the primary dies, it returns to its configured portal, which has been promoted.
func TestLinuxInitiatorFollowsAPromotion(t *testing.T) {
	t.Parallel()
	machine := guest.Start(t, guest.BuildImage(t, guest.Linux612, guest.Contents{
		Modules:  []string{"crc32c_generic", "sd_mod", "sg", "iscsi_tcp"},
		Programs: []string{"iscsid", "iscsiadm", "sg_persist", "sg_sync"},
	}), guest.Options{})
	u := unittest.StartUnit(t, 2)
	for index := range u.Replicas {
		u.Replicas[index].Portal = forwardToGuest(t, u.Replicas[index].Portal)
	}
	u.Record = u.Record.BeginEpoch(u.Record.PrimaryIndex)
	u.Converge()

	output := machine.Runf(`mkdir -p /etc/iscsi /run/lock; touch /etc/iscsi/iscsid.conf
		echo InitiatorName=%s > /etc/iscsi/initiatorname.iscsi; iscsid
		node="iscsiadm -m node -T %s -p %s"; $node -o new
		$node -o update -n node.session.auth.authmethod -v CHAP -n node.session.auth.username -v host -n node.session.auth.password -v %s
		$node -o update -n 'node.conn[0].iscsi.HeaderDigest' -v CRC32C -n 'node.conn[0].iscsi.DataDigest' -v CRC32C
		$node --login; until sg_persist --in --read-keys /dev/sda; do sleep 0.2; done
		sg_persist --out --register-ignore --param-sark=1 /dev/sda
		dd if=/dev/urandom of=/data bs=1M count=2; dd if=/data of=/dev/sda bs=1M count=1 oflag=direct
		echo digests: $(cat /sys/class/iscsi_connection/*/*_digest)`,
		unittest.GetInitiatorName(1), unittest.TargetName, u.Replicas[1].Portal, unittest.CHAPSecret)
	if !strings.Contains(output, "digests: 1 1") {
		t.Errorf("the digests are not both enabled:\n%s", output)
	}
	machine.Runf("sg_sync /dev/sda")

	u.Processes[0].Stop()
	u.Converge()
	output = machine.Runf(`dd if=/data of=/dev/sda bs=1M skip=1 seek=1 oflag=direct
		dd if=/dev/sda bs=1M count=2 iflag=direct | cmp - /data
		sg_persist --in --read-full-status /dev/sda`)
	if !strings.Contains(output, unittest.GetInitiatorName(1)+",i,0x") {
		t.Errorf("the promoted replica does not list the registration:\n%s", output)
	}
}
