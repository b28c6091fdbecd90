package main

import (
	"bytes"
	"fmt"
	"io"
	"os"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
)

// openPayload returns a file's content, which stays on disk unless the file is a pipe.
func openPayload(path string) (*io.SectionReader, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		return io.NewSectionReader(file, 0, info.Size()), nil
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, mail.MaxFile+1))
	return io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))), err
}

// addLetter takes what a verified receipt proves of its letter's envelope and confirmation.
func (r *verifyResult) addLetter(dossier *client.Dossier) {
	if r.Payload != "" {
		r.Envelope = dossier.Opening.Envelope
	}
	if dossier.Confirmation != nil {
		r.Confirmed = dossier.Confirmation.Time
	}
}

func (r *verifyResult) writeLetter(w io.Writer) {
	if e := r.Envelope; e != nil && e.Name+e.Type != "" {
		fmt.Fprintf(w, "           with the name %q and the type %q\n", e.Name, e.Type)
	}
	if !r.Confirmed.IsZero() {
		fmt.Fprintf(w, "The recipient has confirmed it with its own signature, at %s on its clock.\n",
			minute(r.Confirmed))
	}
}
