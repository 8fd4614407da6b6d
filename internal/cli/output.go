package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/admin"
)

// table aligns the columns of consecutive rows.
type table struct{ *tabwriter.Writer }

// blankCell prints as nothing, whereas an empty string prints as a hyphen.
type blankCell struct{}

func (t *table) addRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		if cell != (blankCell{}) {
			texts[index] = cmp.Or(quoteIfAmbiguous(fmt.Sprint(cell)), "-")
		}
	}
	fmt.Fprintln(t, strings.Join(texts, "\t"))
}

// quoteIfAmbiguous keeps a name from reaching a terminal as an escape sequence, or from looking like another name.
func quoteIfAmbiguous(text string) string {
	if text != strings.TrimSpace(text) || strings.ContainsFunc(text, func(character rune) bool { return !unicode.IsPrint(character) }) {
		return strconv.Quote(text)
	}
	return text
}

// startSection separates the following rows from earlier ones and adds their header.
func (t *table) startSection(header ...any) {
	fmt.Fprintln(t)
	t.addRow(header...)
}

func addJSONFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("json", false, "print JSON")
}

func writeResult[Result any](output io.Writer, result Result, useJSON bool, printResult func(*table, Result)) error {
	if useJSON {
		encoder := json.NewEncoder(output)
		encoder.SetIndent("", "  ")
		return encoder.Encode(result)
	}
	buffer := bufio.NewWriter(output)
	t := table{tabwriter.NewWriter(buffer, 0, 0, 2, ' ', 0)}
	printResult(&t, result)
	return errors.Join(t.Flush(), buffer.Flush())
}

// formatBytes rounds to one decimal of the largest binary unit that fits.
func formatBytes[Count uint64 | float64](count Count) string {
	value, unit := float64(count), "B"
	for _, larger := range []string{"KiB", "MiB", "GiB", "TiB", "PiB"} {
		if value >= 1024 {
			value, unit = value/1024, larger
		}
	}
	return strings.TrimSuffix(fmt.Sprintf("%.1f", value), ".0") + unit
}

func formatSpace(space admin.Space) string {
	return fmt.Sprintf("%s of %s (%.0f%%)", formatBytes(space.AllocatedBytes), formatBytes(space.CapacityBytes), space.UsedPercent())
}

func formatSeconds(seconds float64) string {
	switch {
	case seconds == 0:
		return ""
	case seconds < 1:
		return fmt.Sprintf("%.3fms", seconds*1000)
	default:
		return fmt.Sprintf("%.2fs", seconds)
	}
}
