package main

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/gateway"
	"github.com/lanternet/lanternet/quorum"
)

// display prints letters, and saves those that are files.
type display struct {
	h     *home
	bare  bool
	into  string
	files folder // at into
	names nameBook
}

type letterResult struct {
	gateway.Event
	FromName string `json:"from_name,omitempty"`
	File     string `json:"file,omitempty"` // where it is saved
}

func (d *display) addFlags(cmd *cobra.Command) {
	// This gives a file or a pipe the exact bytes; no gain was measured. It is off because it shows neither senders nor
	// where a message ends. Turn it on to receive one file. See journal/bugs/CL4.md.
	cmd.Flags().BoolVar(&d.bare, "bare", false, "write the payloads alone, byte for byte")
	cmd.Flags().StringVar(&d.into, "into", "",
		"the `directory` in which files are saved (default: files, in the identity's)")
	cmd.MarkFlagsMutuallyExclusive("bare", "into")
}

// readAs prepares to show an identity's letters.
func (d *display) readAs(h *home, name string) {
	d.h, d.into, d.names = h, cmp.Or(d.into, filepath.Join(h.dir, name, "files")), h.nameBook()
	if d.files.path != d.into {
		d.files = newFolder(d.into)
	}
}

func (d *display) nameOf(id client.Identity) string { return d.names.of(id) }

func (d *display) resultOf(letter *client.Letter) letterResult {
	return letterResult{Event: gateway.EventOf(letter, time.Now()), FromName: d.names[letter.From.Address()]}
}

func isFile(letter *client.Letter) bool {
	return (letter.Name != "" || letter.Parts() > 1) && !letter.Incomplete
}

func (d *display) show(letter *client.Letter) (_ shown, err error) {
	result := d.resultOf(letter)
	// What reads bare output cannot tell these from content that it should act on.
	notice := result.Lapsed || letter.Incomplete || letter.Confirmation != nil
	if d.bare && !notice {
		_, err := io.Copy(d.h.stdout, letter.Content())
		return shown{output: d.h.stdout}, err
	}
	if isFile(letter) {
		if result.File, err = d.files.save(letter.Name, letter.ID(), letter.Content()); err != nil {
			return shown{}, fail(exitFailure, fmt.Errorf("a file cannot be saved: %w", err),
				"it stays in the mailbox; try another --into")
		}
	}
	line := fmt.Sprintf("%s%s: %s\n", d.nameOf(letter.From), d.remarks(&result), summary(&result))
	if d.bare {
		_, err := io.WriteString(d.h.stderr, line)
		return shown{d.h.stderr, result.File}, err
	}
	return shown{d.h.stdout, result.File}, d.h.print(result, func(w io.Writer) { fmt.Fprint(w, line) })
}

func (d *display) remarks(r *letterResult) (text string) {
	if !r.Encrypted {
		text += " (not encrypted)"
	}
	if r.Proof == client.BySender.String() {
		text += " (salvaged: no section confirms it)"
	} else if r.Unchecked {
		text += " (no quorum: it may be a repeat, or out of order)"
	}
	if r.Late {
		text += " (late: it was sent before mail that has been shown)"
	}
	if r.Lapsed {
		text += fmt.Sprintf(" (lapsed at %s)", minute(r.Deadline))
	}
	if r.Group != "" {
		text += fmt.Sprintf(" (group %q)", r.Group)
	}
	if r.Dead != nil && r.Dead.ID != r.ID {
		text += fmt.Sprintf(" (a dead job from %s, retried)", d.nameOf(r.Dead.From))
	}
	if r.Answers != (quorum.Hash{}) {
		text += fmt.Sprintf(" (answers %.8s)", r.Answers)
	}
	return text
}

func summary(r *letterResult) string {
	switch {
	case !r.Confirmed.IsZero():
		return "confirmed at " + minute(r.Confirmed)
	case r.Incomplete:
		return fmt.Sprintf("the end of a file %q, whose start was discarded or never sent", r.Name)
	case r.File != "":
		return fmt.Sprintf("a file of %s, saved as %s", humanize.IBytes(uint64(r.Size)), r.File)
	}
	return harmless(r.Payload)
}

// harmless keeps a stranger's bytes from driving the terminal, or posing as another sender's line.
func harmless(payload []byte) string {
	text := strings.TrimSuffix(string(payload), "\n")
	odd := func(r rune) bool { return r != '\n' && r != '\t' && !unicode.IsGraphic(r) }
	if !utf8.ValidString(text) || strings.ContainsFunc(text, odd) {
		return strconv.Quote(text)
	}
	return strings.ReplaceAll(text, "\n", "\n    ")
}
