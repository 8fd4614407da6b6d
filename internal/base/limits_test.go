package base

import (
	"strings"
	"testing"
)

func TestLimitSettingsAreAppliedOrRefused(t *testing.T) {
	initial := Limits{TotalIOPS: Limit{100, 500, 30}, ReadBytes: Limit{Rate: 1 << 20}}
	for _, test := range []struct {
		settings      []LimitSetting
		expected      Limits
		expectedError string
	}{
		{settings: initial.ListSettings(), expected: initial},
		{settings: []LimitSetting{{"total_iops_sec", 0}}, expected: Limits{ReadBytes: initial.ReadBytes}},
		{settings: []LimitSetting{{"total_iops_sec_max", 0}, {"read_bytes_sec", 0}}, expected: Limits{TotalIOPS: Limit{Rate: 100}}},
		{settings: []LimitSetting{{"total_iops_sec", 600}}, expectedError: "total_iops_sec_max is 500, expected 0 or total_iops_sec (600) to 1000000000000000"},
		{settings: []LimitSetting{{"total_iops_sec", 0}, {"total_iops_sec_max", 5}}, expectedError: "needs total_iops_sec"},
		{settings: []LimitSetting{{"read_bytes_sec_max_length", 5}}, expectedError: "needs read_bytes_sec_max"},
		{settings: []LimitSetting{{"write_bytes_sec", 200}}, expectedError: "write_bytes_sec is 200"},
		{settings: []LimitSetting{{"total_iops_sec_max_length", 1 << 40}}, expectedError: "at most 86400"},
		{settings: []LimitSetting{{"iops", 1}}, expectedError: `"iops" is not`},
	} {
		limits, err := initial.ApplySettings(test.settings)
		if (err == nil) != (test.expectedError == "") || err == nil && limits != test.expected || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%v gave %+v and the error %v, expected %+v or %q", test.settings, limits, err, test.expected, test.expectedError)
		}
	}
}
