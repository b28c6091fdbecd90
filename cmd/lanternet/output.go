package main

import (
	"context"
	"errors"
	"io"
	"os"
)

// shown is where a letter has gone.
type shown struct {
	output io.Writer
	file   string // if the content was saved, and the output only says so
}

// handOver waits until output is on disk or with its reader, since that is a letter's only copy once it is acknowledged.
func (s shown) handOver(ctx context.Context) error {
	file, ok := s.output.(*os.File)
	if errs, isHasty := s.output.(hasty); isHasty {
		file, ok = errs.Writer.(*os.File)
	}
	if !ok {
		return nil
	}
	switch info, err := file.Stat(); {
	case err != nil:
		return err
	case info.Mode().IsRegular():
		return file.Sync()
	case info.Mode()&(os.ModeNamedPipe|os.ModeSocket) != 0:
		return awaitReader(ctx, file, info.Mode())
	case s.file == "" && wasClosed(file, info):
		return fail(exitFailure, errors.New("the output is closed, so the message stays in the mailbox"),
			"give it a file or a pipe, or drop the messages on purpose with >/dev/null")
	}
	return nil
}
