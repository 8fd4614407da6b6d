package cli

import (
	"context"
	"errors"
	"io"
	"os"

	"golang.org/x/term"
)

// standardStream is the FILE argument for standard input or output.
const standardStream = "-"

// openInput returns the content of path or of standard input. The end of ctx fails a read that waits for a pipe.
func openInput(ctx context.Context, path string) (io.ReadCloser, error) {
	if path == standardStream && term.IsTerminal(int(os.Stdin.Fd())) {
		return nil, errors.New("standard input is a terminal; redirect it, or give the path of a file")
	}
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { writer.CloseWithError(context.Cause(ctx)) })
	file := os.Stdin
	if path != standardStream {
		var err error
		if file, err = os.Open(path); err != nil {
			return nil, err
		}
	}
	go func() {
		_, err := io.CopyBuffer(writer, struct{ io.Reader }{file}, make([]byte, 1<<20)) // File.WriteTo would use 32 KiB.
		writer.CloseWithError(errors.Join(err, file.Close()))
	}()
	return reader, nil
}

// writeOutput calls write with standard output and a nil file, or with a file that appears at path only if write succeeds.
func (s *session) writeOutput(path string, overwrite bool, write func(output io.Writer, file *os.File) error) error {
	if path == standardStream {
		if isTerminal(s.stdout) {
			return errors.New("standard output is a terminal; redirect it, or give the path of a file")
		}
		return write(s.stdout, nil)
	}
	output, err := createOutputFile(path, overwrite)
	if err != nil {
		return err
	}
	defer output.Discard()
	if err := write(output, output.File.File); err != nil {
		return err
	}
	return output.Commit()
}
