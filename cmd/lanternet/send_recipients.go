package main

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"unicode"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/client"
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
				"name each recipient with --to, or put -- before a text that is meant as it is")
		}
	}
	return nil
}

// isIdentity also takes one that is mistyped.
func isIdentity(word string) bool {
	return strings.HasPrefix(strings.ToLower(word), "lnt1") && !validName(word)
}

func (h *home) hasIdentity(name string) bool {
	return validName(name) && (exists(h.keyFile(name)) || exists(h.partners().path(name)))
}

// learnRecipients notes those of the saved messages. A message has only an address, which no user would know.
func (s *sendRun) learnRecipients(c *client.Client) {
	q := client.Query{States: []client.State{client.StatePending}, Limit: client.MaxPage}
	for more := len(c.Pending()) > 0; more; more = q.Before > 0 {
		page, _ := c.Records.List(q) // without it, errors still give the address
		for _, r := range page.Records {
			if r.To != (client.Identity{}) {
				s.known.Store(r.Address, r.To)
			}
		}
		q.Before = page.Next
	}
}

// sharedBook is a nameBook that is read once.
type sharedBook struct {
	once  sync.Once
	names nameBook
}

func (s *sendRun) names() nameBook {
	s.book.once.Do(func() { s.book.names = s.nameBook() })
	return s.book.names
}

// recipientName returns what the user knows a recipient as: a name here, or else an identity, or else an address.
func (s *sendRun) recipientName(to address.Address) string {
	if name := s.names()[to]; name != "" {
		return name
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
