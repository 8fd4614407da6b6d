// Package iscsi_test runs initiators from other projects against a unit.
package iscsi_test

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

func runTool(t *testing.T, name string, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, testcluster.RequireTool(t, name), arguments...).CombinedOutput()
	return string(output), err
}

func requireOutput(t *testing.T, expected, name string, arguments ...string) {
	t.Helper()
	if output, err := runTool(t, name, arguments...); err != nil || !strings.Contains(output, expected) {
		t.Fatalf("%s: error %v, expected output with %q:\n%s", name, err, expected, output)
	}
}

func buildURL(process *unittest.Process, credentials string) string {
	return fmt.Sprintf("iscsi://%s%s/%s/0", credentials, process.Settings.ISCSIAddress, unittest.TargetName)
}

// supportedFamilies lists every iscsi-test-cu family whose commands a unit reports as supported.
var supportedFamilies = strings.Fields(`
	PrinReadKeys PrinServiceactionRange PrinReportCapabilities ProutRegister ProutReserve ProutClear ProutPreempt
	GetLBAStatus Inquiry Mandatory ModeSense6 NoMedia ReadCapacity10 ReadCapacity16 ReportSupportedOpcodes TestUnitReady
	Read6 Read10 Read12 Read16 Write10 Write12 Write16 WriteSame10 WriteSame16 Unmap
	iSCSIcmdsn iSCSIdatasn iSCSIResiduals iSCSITMF`)

var expectedSkips = []string{
	// A unit sets WSNZ.
	"WriteSame10.ZeroBlocks", "WriteSame16.ZeroBlocks",
	// A unit has no WRITE AND VERIFY.
	"iSCSIResiduals.WriteVerify10Residuals", "iSCSIResiduals.WriteVerify12Residuals", "iSCSIResiduals.WriteVerify16Residuals",
	// The test provokes INVALID FIELD IN CDB, which its own helper takes for "not implemented".
	"ReportSupportedOpcodes.OneCommand",
}

// incorrectTest asks for the status of LBA n+1 and expects a first descriptor that starts at
// the next physical block, n+8. In SBC the first descriptor contains the requested LBA.
const incorrectTest = "GetLBAStatus.UnmapSingle"

var testResultPattern = regexp.MustCompile(`(?ms)^  Test: (\S+) \.\.\.(|.*?\n)(passed|FAILED)`)

func TestConformanceSuite(t *testing.T) {
	for _, family := range supportedFamilies {
		t.Run(family, func(t *testing.T) {
			t.Parallel()
			output, _ := runTool(t, "iscsi-test-cu", "--dataloss", "--test", "ALL."+family, buildURL(unittest.StartStandalone(t), ""))
			results := testResultPattern.FindAllStringSubmatch(output, -1)
			if len(results) == 0 || len(results) != strings.Count(output, "  Test: ") || !strings.Contains(output, "Run Summary") {
				t.Fatalf("the suite did not finish:\n%s", output)
			}
			for _, result := range results {
				name, isSkipped := family+"."+result[1], strings.Contains(result[2], "[SKIPPED]")
				if result[3] != "passed" && name != incorrectTest || isSkipped && !slices.Contains(expectedSkips, name) {
					t.Error(result[0])
				}
			}
		})
	}
}

func TestQEMUDriver(t *testing.T) {
	process := unittest.StartStandalone(t)
	options := fmt.Sprintf("driver=iscsi,transport=tcp,portal=%s,target=%s,header-digest=crc32c,discard=unmap", process.Settings.ISCSIAddress, unittest.TargetName)
	requireOutput(t, "", "qemu-io", "--image-opts", options,
		"-c", "write -P 1 0 40M", "-c", "write -f -P 2 1000 3000", "-c", "write -z 1M 1M", "-c", "discard 4M 4M", "-c", "flush",
		"-c", "read -P 2 1000 3000", "-c", "read -P 0 1M 1M", "-c", "read -P 0 4M 4M", "-c", "read -P 1 8M 32M")
	requireOutput(t, `"start": 4194304, "length": 4194304`, "qemu-img", "map", "--output=json", "-f", "raw", buildURL(process, ""))
}

// With 160 writes of 1 MiB in flight, the unit drops immediate data and asks for it again.
func TestQEMUWithADeepQueueOfLargeWrites(t *testing.T) {
	url := buildURL(unittest.StartStandalone(t), "")
	requireOutput(t, "Run completed", "qemu-img", "bench", "-f", "raw", "-w", "--pattern=7", "-d", "160", "-c", "320", "-s", "1M", url)
	requireOutput(t, "", "qemu-io", "-f", "raw", url, "-c", "read -P 7 0 320M")
}

func TestDiscovery(t *testing.T) {
	requireOutput(t, "Type:DIRECT_ACCESS", "iscsi-ls", "--show-luns", "iscsi://"+unittest.StartStandalone(t).Settings.ISCSIAddress)
}

func TestCHAPLoginFollowsTheRedirectOfASecondary(t *testing.T) {
	secondary, name := unittest.StartUnit(t, 2).Processes[1], unittest.GetInitiatorName(1)
	requireOutput(t, "Vendor:FENCEFS", "iscsi-inq", "-i", name, buildURL(secondary, "host%"+unittest.CHAPSecret+"@"))
	if output, _ := runTool(t, "iscsi-inq", "-i", name, buildURL(secondary, "host%incorrect@")); !strings.Contains(output, "Authentication failure") {
		t.Errorf("a wrong secret was not refused:\n%s", output)
	}
}
