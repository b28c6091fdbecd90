package steadyfile

import (
	"errors"
	"io"
	"io/fs"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"
)

func TestAFileEndsWellOnlyIfItIsLeftAlone(t *testing.T) {
	touch := func(f *fstest.MapFile) { f.ModTime = time.Now() }
	extend := func(f *fstest.MapFile) { f.Data = append(f.Data, '!') }
	for name, c := range map[string]struct {
		age, wait time.Duration
		mode      fs.FileMode
		change    func(*fstest.MapFile) // after the last byte has been read
		want      error
	}{
		"old":              {age: time.Hour},
		"from the future":  {age: -time.Hour},
		"just finished":    {age: 30 * time.Millisecond, wait: 70 * time.Millisecond},
		"being filled":     {wait: quietTime, change: touch, want: ErrChanged},
		"being extended":   {wait: quietTime, change: extend, want: ErrChanged},
		"a pipe being fed": {mode: fs.ModeNamedPipe},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			stored := &fstest.MapFile{Data: []byte("text"), Mode: c.mode, ModTime: began.Add(-c.age)}
			file, err := fstest.MapFS{"report": stored}.Open("report")
			if err != nil {
				t.Fatal(err)
			}
			if c.change != nil {
				file = &changing{file, began.Add(quietTime / 2), func() { c.change(stored) }}
			}
			content, err := io.ReadAll(Reader(file))
			if string(content) != "text" || !errors.Is(err, c.want) || time.Since(began) != c.wait {
				t.Errorf("%s: read %q after %v, with error %v", name, content, time.Since(began), err)
			}
		})
	}
}

// changing is a file that another program writes to at some time.
type changing struct {
	fs.File
	at     time.Time
	change func()
}

func (c *changing) Stat() (fs.FileInfo, error) {
	if time.Now().After(c.at) {
		c.change()
	}
	return c.File.Stat()
}
