package config

import (
	"strings"
	"testing"
)

func TestParseSize(t *testing.T) {
	for text, expected := range map[string]Size{
		"0": 0, "512": 512, "512B": 512, "1_048_576": MiB, "4k": 4 * KiB,
		"40g": 40 * GiB, "40G": 40 * GiB, "40Gi": 40 * GiB, "40GiB": 40 * GiB, " 40 gib ": 40 * GiB, "40\u00a0GiB": 40 * GiB,
		"40GB": 40e9, "1.5TiB": 1536 * GiB, "8191PiB": 8191 * PiB,
	} {
		size, err := ParseSize(text)
		if size != expected || err != nil {
			t.Errorf("ParseSize(%q) = %d, %v; expected %d", text, size, err, expected)
		}
		if reparsed, err := ParseSize(size.String()); reparsed != size || err != nil {
			t.Errorf("ParseSize(%q) = %d, %v; expected %d", size, reparsed, err, size)
		}
	}
}

func TestParseSizeRejectsInvalidText(t *testing.T) {
	for text, expected := range map[string]string{
		"": "invalid size", "GiB": "invalid size", "-1G": "invalid size", "1,5G": "invalid size", "1e9": "invalid size", "40 gigs": "invalid size",
		"0.5": "whole number", "0.1KiB": "whole number",
		"8192PiB": "too large", "99999999999999999999": "too large",
	} {
		if _, err := ParseSize(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ParseSize(%q) returned %v, expected %q", text, err, expected)
		}
	}
}
