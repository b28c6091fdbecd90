// Package steadyfile tells a file's content from a mixture of its versions.
package steadyfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"
)

// quietTime is how long a file must have been left alone. It is far above the tick of a file system's clock, so any
// later write changes the file's time. A writer that pauses for longer cannot be told from one that has finished.
const quietTime = 100 * time.Millisecond

// ErrChanged ends the reading of a file to which another program has written meanwhile.
var ErrChanged = errors.New("the file changed while it was read")

type statter interface{ Stat() (fs.FileInfo, error) }

// Reader returns content that ends with ErrChanged, and not io.EOF, if it is a regular file that changes before then.
// The end of a file that has just been written comes up to 100 ms late.
func Reader(content io.Reader) io.Reader {
	file, ok := content.(statter)
	if !ok {
		return content
	}
	before, err := file.Stat()
	if err != nil || !before.Mode().IsRegular() {
		return content
	}
	// Another machine's clock may have given the file its time, which can then be in the future.
	quiet := time.Now().Add(quietTime - time.Since(before.ModTime()).Abs())
	return &watched{content, file, before.Size(), before.ModTime(), quiet}
}

// watched gives a file's bytes for as long as the file is as it was.
type watched struct {
	content io.Reader
	file    statter
	size    int64
	written time.Time
	quiet   time.Time
}

func (w *watched) Read(p []byte) (int, error) {
	n, ended := w.content.Read(p)
	if errors.Is(ended, io.EOF) {
		time.Sleep(time.Until(w.quiet))
	}
	after, err := w.file.Stat()
	if err != nil {
		return 0, err
	}
	if after.Size() != w.size || !after.ModTime().Equal(w.written) {
		return 0, fmt.Errorf("%s: %w", after.Name(), ErrChanged)
	}
	return n, ended
}
