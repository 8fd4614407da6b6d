package cli_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestRestoreNamesTheUnitsWithLaterData(t *testing.T) {
	o := newOperator(t, testcluster.Options{Environment: withoutArchive, ServerCount: 1, UnitCount: 2})
	o.importImage("moved", "unit0", generateData(1, mebibyte))
	o.importImage("kept", "unit0", generateData(2, mebibyte))
	o.takeBackup()
	o.RunCLI("unit", "drain", "unit1")
	o.importImage("later", "unit0", generateData(3, mebibyte))
	o.RunCLI("unit", "drain", "unit1", "--cancel")
	o.RunCLI("image", "relocate", "moved", "--to", "unit1")
	_, configPath := o.writeUnreachableServerConfig()
	requireFailure(t, o.CLI, "--discard-later-changes to accept this: Unit unit0 has data", "server", "restore", o.getBackupPath(), "--config", configPath)
	requireFailure(t, o.CLI, "--discard-later-changes to accept this: Unit unit0 has data", "server", "restore", o.getBackupPath(), "--config", configPath, "--accept-data-loss")
	requireImageContents(t, o.CLI, "later", generateData(3, mebibyte))

	output := o.restoreBackup()
	requireText(t, output, "Unit unit0 has data in images or extents from after the backup", `first ["kept"]`)
	if strings.Contains(output, "Unit unit1 has data") {
		t.Errorf("the restore took a relocated extent for a lost one:\n%s", output)
	}
}

func TestRestoreWithoutLaterDataNeedsNoFlag(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{Environment: withoutArchive, ServerCount: 1, UnitCount: 1}), generateData(1, mebibyte)
	o.importImage("kept", "unit0", data)
	o.takeBackup()
	o.runRestore("Restoring a backup", 0)
	requireImageContents(t, o.CLI, "kept", data)
}

func TestRestoreKeepsTheLastDiscard(t *testing.T) {
	const size, halfSize = 80 * mebibyte, 40 * mebibyte
	o := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 1, UnitSize: 16 * config.GiB})
	o.importImage("vm1", "unit0", generateData(1, size))
	o.takeBackup()
	ctx, file := newTimeoutContext(t), attachImage(t, o.Cluster, "alpha", "vm1")
	require.NoError(t, errors.Join(file.Discard(ctx, halfSize, halfSize), file.Discard(ctx, 0, halfSize), file.Sync(ctx)))
	o.eraseNodes(o.Servers[0])

	o.RunCLI(o.newRestoreCommand()...)
	o.StartAll()
	requireImageContents(t, o.CLI, "vm1", make([]byte, size))
}

func TestRestoreDistrustsTheSessionsOfLinuxHosts(t *testing.T) {
	o := newOperator(t, testcluster.Options{Environment: withoutArchive, ServerCount: 1, UnitCount: 1})
	addHost := func(number string) (login string) {
		return o.RunCLI("host", "add", "hv"+number, "--address", "192.0.2."+number, "--initiator-name", "iqn.2027-01.test:hv"+number)
	}
	earlierLogin := addHost("1")
	o.takeBackup()
	laterLogin := addHost("2")

	requireText(t, o.restoreBackup(), "Host hv1 may have cached layouts")
	if isEarlierKept, isLaterKept := addHost("1") == earlierLogin, addHost("2") == laterLogin; !isEarlierKept || isLaterKept {
		t.Errorf("the host of the backup kept its secret: %v, the later host: %v; expected true and false", isEarlierKept, isLaterKept)
	}
}

func TestRestoreSearchesAllOfALargeUnit(t *testing.T) {
	const lastOffset = 63 << 30
	t.Parallel()
	o := operator{testcluster.Start(t, testcluster.Options{Environment: withoutArchive, ServerCount: 1, UnitCount: 2, UnitSize: 128 * config.GiB}), t, t.TempDir()}
	o.takeBackup()
	ctx := newTimeoutContext(t)
	for _, unitName := range []string{"unit0", "unit1"} {
		o.RunCLI("image", "create", unitName, "--size", "64GiB")
		o.RunCLI("image", "relocate", unitName, "--to", unitName)
		file := attachImage(t, o.Cluster, "host-"+unitName, unitName)
		require.NoError(t, file.Allocate(ctx, 0, lastOffset))
		if unitName == "unit0" {
			require.NoError(t, saveData(ctx, file, []byte{1}, lastOffset))
		}
	}

	output := o.restoreBackup()
	requireText(t, output, "Unit unit0 has data in images or extents from after the backup")
	if strings.Contains(output, "Unit unit1") {
		t.Errorf("the restore names a unit without data:\n%s", output)
	}
}
