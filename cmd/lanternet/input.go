package main

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/lanternet/lanternet/internal/steadyfile"
	"github.com/lanternet/lanternet/internal/textfile"
	"github.com/lanternet/lanternet/mail"
)

// refuseFileNames refuses a message whose words all name files, since its sender most likely meant their contents.
func refuseFileNames(to string, words []string) error {
	notAFile := func(word string) bool {
		info, err := os.Stat(word)
		return err != nil || !info.Mode().IsRegular()
	}
	if len(words) == 0 || slices.ContainsFunc(words, notAFile) {
		return nil
	}
	return fail(exitUsage, fmt.Errorf("%q is a file, and only its name would be sent", words[0]),
		"send it with `lanternet send %s --file FILE`, or put -- before a text that is meant as it is", to)
}

// lineInput reads the messages of `send --lines`: the lines of a text, but for the blank ones.
type lineInput struct {
	end inputEnd
	// unterminated takes any last line though it has no newline.
	unterminated bool

	mutex  sync.Mutex
	blanks []int // for each blank line, how many messages came before it
}

// linesThrough returns how many lines of the input hold its first messages, blank ones included.
func (in *lineInput) linesThrough(messages int) int {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	blanks, _ := slices.BinarySearch(in.blanks, messages+1)
	return messages + blanks
}

func (in *lineInput) skip(messages int) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	in.blanks = append(in.blanks, messages)
}

// read yields each message, and then the error if the input ends with one.
func (in *lineInput) read(r io.Reader, yield func([]byte, error) bool) {
	text, err := textfile.NewReader(steadyfile.Reader(r))
	if err != nil {
		if errors.Is(err, io.EOF) {
			err = in.checkEnd(r)
		}
		if err != nil {
			yield(nil, err)
		}
		return
	}
	lines := bufio.NewScanner(text)
	lines.Buffer(nil, mail.MaxPayload+len("\r\n"))
	// A scanner takes a failure for the end, and would give half a line as the last.
	lines.Split(func(data []byte, ended bool) (int, []byte, error) {
		advance, line, err := scanLine(data, ended && lines.Err() == nil)
		if advance > 0 && data[advance-1] != '\n' {
			err = in.checkLast(r, line)
		}
		return advance, line, err
	})
	for messages := 0; lines.Scan(); {
		if len(bytes.TrimSpace(lines.Bytes())) == 0 {
			in.skip(messages)
			continue
		}
		if !yield(lines.Bytes(), nil) {
			return
		}
		messages++
	}
	if err = lines.Err(); err == nil {
		err = in.checkEnd(r)
	}
	if errors.Is(err, bufio.ErrTooLong) {
		yield(nil, mail.ErrTooLarge)
	} else if err != nil {
		yield(nil, err)
	}
}

// checkEnd fails if a signal has ended the input's writer, which a regular file does not have.
func (in *lineInput) checkEnd(r io.Reader) error {
	file, _ := r.(*os.File)
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		return nil
	}
	return in.end.confirm()
}

var errUnterminated = errors.New("the pipe's last line has no newline, so its writer may have died within it " +
	"(--unterminated sends such a line)")

// A writer with a buffer leaves its file at a multiple of leastBuffer bytes, for up to longestPause.
const leastBuffer, longestPause = 512, 10 * time.Minute

var errMidBuffer = errors.New("the file is new, and ends within a line just where a buffer would, " +
	"so it may still be being written (--unterminated sends such a line)")

// checkLast judges a last line that has no newline. The end of a pipe does not show that its writer had finished.
func (in *lineInput) checkLast(r io.Reader, line []byte) error {
	if err := in.end.confirm(); err != nil {
		return err
	}
	file, _ := r.(*os.File)
	switch info, err := file.Stat(); { // which fails for nil
	case err != nil, in.unterminated, len(bytes.TrimSpace(line)) == 0:
		return nil
	case info.Mode()&(os.ModeNamedPipe|os.ModeSocket) != 0:
		return errUnterminated
	case info.Mode().IsRegular() && info.Size()%leastBuffer == 0 && time.Since(info.ModTime()) < longestPause:
		return errMidBuffer
	}
	return nil
}

var errLoneCR = errors.New(`a carriage return is inside a line, and may or may not end it (tr '\r' '\n' converts them)`)

// scanLine splits at LF and CRLF, and refuses a CR that has more text after it.
func scanLine(data []byte, ended bool) (advance int, line []byte, err error) {
	start, _, _ := bytes.Cut(data, []byte("\n"))
	if bytes.ContainsRune(bytes.TrimRight(start, "\r"), '\r') {
		return 0, nil, errLoneCR
	}
	advance, line, err = bufio.ScanLines(data, ended)
	return advance, line[:len(bytes.TrimRight(line, "\r"))], err
}
