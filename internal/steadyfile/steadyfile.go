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
	return io.MultiReader(content, &end{file, before.Size(), before.ModTime(), quiet})
}

// end has no bytes, and fails if its file is not as it was.
type end struct {
	file    statter
	size    int64
	written time.Time
	quiet   time.Time
}

func (e *end) Read([]byte) (int, error) {
	time.Sleep(time.Until(e.quiet))
	after, err := e.file.Stat()
	if err != nil {
		return 0, err
	}
	if after.Size() != e.size || !after.ModTime().Equal(e.written) {
		return 0, fmt.Errorf("%s: %w", after.Name(), ErrChanged)
	}
	return 0, io.EOF
}
