// Package textfile reads text that an editor or a shell may have saved again. Windows puts a byte order mark in front
// of UTF-8, or writes UTF-16 with one. Text without a mark is left as it is, byte for byte.
package textfile

import (
	"bufio"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

func decoder() transform.Transformer { return unicode.BOMOverride(transform.Nop) }

// Decode returns text as UTF-8 without a byte order mark.
func Decode(text []byte) []byte {
	decoded, _, _ := transform.Bytes(decoder(), text) // broken UTF-16 gives U+FFFD, and no error
	return decoded
}

// Read returns a file's text as Decode does.
func Read(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	return Decode(text), err
}

// NewReader is Decode for a stream. It waits for the stream's first byte.
func NewReader(r io.Reader) (io.Reader, error) {
	buffered := bufio.NewReader(r)
	first, err := buffered.Peek(1)
	if err != nil {
		return nil, err
	}
	// The decoder waits for three bytes, which would hold back a first line of one character.
	if first[0] < 0xEF {
		return buffered, nil
	}
	return transform.NewReader(buffered, decoder()), nil
}
