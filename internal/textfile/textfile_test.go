package textfile

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

func TestEveryMarkedEncodingGivesTheSameText(t *testing.T) {
	for saved, want := range map[string]string{
		"é\n":                    "é\n",
		"\xef\xbb\xbfé\n":        "é\n",
		"\xff\xfe\xe9\x00\n\x00": "é\n",
		"\xfe\xff\x00\xe9\x00\n": "é\n",
		"\xf5 is no UTF-8 \xff":  "\xf5 is no UTF-8 \xff",
	} {
		if got := Decode([]byte(saved)); string(got) != want {
			t.Errorf("%q is decoded as %q", saved, got)
		}
		r, err := NewReader(iotest.OneByteReader(strings.NewReader(saved)))
		if err != nil {
			t.Fatal(err)
		}
		if got, err := io.ReadAll(r); string(got) != want || err != nil {
			t.Errorf("%q is read as %q: %v", saved, got, err)
		}
	}
}

func TestAShortFirstLineIsNotHeldBack(t *testing.T) {
	pipe, writer := io.Pipe()
	defer writer.Close()
	go writer.Write([]byte("1\n"))
	r, err := NewReader(pipe)
	if err != nil {
		t.Fatal(err)
	}
	line := make([]byte, 2)
	if _, err := io.ReadFull(r, line); err != nil || string(line) != "1\n" {
		t.Errorf("%q, %v", line, err)
	}
}
