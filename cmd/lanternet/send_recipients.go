package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/rawio"
)

// refuseRecipients refuses words that their sender most likely meant as further recipients, and not as text.
// That is any word that consists of identities, and the name of another identity here if it comes before more words.
// The arguments from dash on, unless that is negative, are text.
func (s *sendRun) refuseRecipients(args []string, dash int) error {
	if dash < 0 {
		dash = len(args)
	}
	for i := 1; i < dash; i++ {
		word := args[i]
		parts := strings.FieldsFunc(word, func(r rune) bool { return r == ',' || unicode.IsSpace(r) })
		identities := len(parts) > 0 && !slices.ContainsFunc(parts, func(part string) bool { return !isIdentity(part) })
		leads := i == 1 && len(args) > 2 && word != s.as
		if identities || leads && s.hasIdentity(word) {
			return fail(exitUsage, fmt.Errorf("a message has one recipient, and %q would be sent as its text", word),
				"run `lanternet send` once for each recipient, or put -- before a text that is meant as it is")
		}
	}
	return nil
}

// isIdentity also takes one that is mistyped.
func isIdentity(word string) bool {
	return strings.HasPrefix(strings.ToLower(word), "lnt1") && !validName(word)
}

func (h *home) hasIdentity(name string) bool {
	_, err := os.Stat(h.keyFile(name))
	return validName(name) && err == nil
}

// recipients is a directory with an empty file for each identity to which messages may be saved.
// A saved message has only its recipient's address, which is a hash, and which no user would know.
type recipients string

func recipientsIn(dir string) recipients { return recipients(filepath.Join(dir, "recipients")) }

// add syncs nothing and cannot fail, since without the file errors still give the address.
func (r recipients) add(to client.Identity) {
	path := filepath.Join(string(r), to.String())
	_ = os.Mkdir(string(r), 0o700)
	_ = os.WriteFile(path, nil, 0o600)
	rawio.Inherit(string(r))
	rawio.Inherit(path)
}

func (r recipients) list() map[address.Address]client.Identity {
	entries, _ := os.ReadDir(string(r)) // with no directory there are none
	known := map[address.Address]client.Identity{}
	for _, entry := range entries {
		if id, err := client.ParseIdentity(entry.Name()); err == nil {
			known[id.Address()] = id
		}
	}
	return known
}

// prune drops the identities that have no pending message.
func (r recipients) prune(pending []*client.Sending) {
	known := r.list()
	for _, m := range pending {
		delete(known, m.Message.Stream.Recipient)
	}
	for _, id := range known {
		_ = os.Remove(filepath.Join(string(r), id.String())) // the next run tries again
	}
}

// recipientName returns what the user knows a recipient as: a name here, or else an identity, or else an address.
func (s *sendRun) recipientName(to address.Address) string {
	for name, id := range s.identities() {
		if id.Address() == to {
			return name
		}
	}
	if id, ok := s.known.Load(to); ok {
		return fmt.Sprint(id)
	}
	return "address " + to.String()
}

// label names a message in an error.
func (s *sendRun) label(m *client.Sending) string {
	return fmt.Sprintf("message %d to %s", m.Number, s.recipientName(m.Message.Stream.Recipient))
}
