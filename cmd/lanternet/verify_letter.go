package main

import (
	"fmt"
	"io"

	"github.com/lanternet/lanternet/client"
)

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
		fmt.Fprintf(w, "The recipient has confirmed it with its own signature, at %s on its clock.\n", minute(r.Confirmed))
	}
}
