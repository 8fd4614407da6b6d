package agent

import "testing"

func TestOnlyHashedSerialNumbersTellLongNamesApart(t *testing.T) {
	const prefix = "customer-1234-vm-567"
	names := map[string]string{prefix: "an image of an earlier release"}
	for _, name := range []string{prefix, prefix + "-a", prefix + "-b"} {
		if serial := formatSerial(name, false); serial != prefix {
			t.Errorf("the existing image %q has the serial number %q, expected %q", name, serial, prefix)
		}
		serial := formatSerial(name, true)
		if other, found := names[serial]; found || len(serial) != len(prefix) {
			t.Errorf("the new image %q has the serial number %q, as has %q", name, serial, other)
		}
		names[serial] = name
	}
}
