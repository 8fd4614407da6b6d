package cli

import (
	"io"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/fencefs/fencefs/internal/transfer"
)

const progressRedrawInterval = 100 * time.Millisecond

// progressBar shows a byte count on a terminal, and nothing elsewhere. A
// failure to draw it does not affect the operation.
type progressBar struct{ bar *progressbar.ProgressBar }

func newProgressBar(output io.Writer, description string) progressBar {
	return progressBar{progressbar.NewOptions64(1,
		progressbar.OptionSetWriter(output),
		progressbar.OptionSetVisibility(isTerminal(output)),
		progressbar.OptionSetDescription(description),
		progressbar.OptionShowBytes(true),
		progressbar.OptionUseIECUnits(true),
		progressbar.OptionThrottle(progressRedrawInterval),
	)}
}

func (p progressBar) update(completedBytes, totalBytes int64) {
	if totalBytes == transfer.UnknownTotal {
		totalBytes = completedBytes + 1 // The bar shows the count and the rate, and does not finish.
	}
	if totalBytes != p.bar.GetMax64() {
		p.bar.ChangeMax64(max(totalBytes, 1))
	}
	_ = p.bar.Set64(completedBytes)
}

func (p progressBar) finish() { _ = p.bar.Clear() }

func isTerminal(output io.Writer) bool {
	file, ok := output.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}
