package main

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A mailing is the ordinary messages that one `send --to` has saved, in one commit. Their records have keys for as long
// as the command owes their report or their receipt files. See journal/partners.md.

const (
	// mailingKey starts the key of a mailing's record.
	mailingKey = "mailing:"
	// maxRekeying is how many changes of keys share a sync.
	maxRekeying = 512
)

// copyKey is what the key of a mailing's record says.
type copyKey struct {
	mailing, to string
	command     string // the commandMark, until a run has ended with its report
	file        string // the absolute path of the receipt file, until that is written
}

func (k copyKey) String() string {
	return mailingKey + strings.Join([]string{k.mailing, k.to, k.command, k.file}, ":")
}

// parseCopyKey also reads the keys of release 16816792, which end with the recipient.
func parseCopyKey(key string) (copyKey, bool) {
	var fields [4]string
	rest, ok := strings.CutPrefix(key, mailingKey)
	copy(fields[:], strings.SplitN(rest, ":", len(fields)))
	return copyKey{fields[0], fields[1], fields[2], fields[3]}, ok
}

// commandMark is the same for two runs of one command.
func commandMark(to []client.Identity, e mail.Envelope, content quorum.Hash) string {
	e.Sent, e.Deadline, e.Size = time.Time{}, time.Time{}, 0
	text, _ := json.Marshal([]any{to, e, content}) // which cannot fail for these
	return fmt.Sprintf("%.12x", sha256.Sum256(text))
}

// mailingRecord is one recipient's.
type mailingRecord struct {
	client.Record
	key copyKey
}

// mailing has its records in the order of their making.
type mailing []mailingRecord

// loadMailings returns those whose records have keys, oldest first.
func loadMailings(c *client.Client) (all []mailing, err error) {
	records, err := c.Records.Keyed()
	slices.SortFunc(records, func(a, b client.Record) int { return cmp.Compare(a.Serial, b.Serial) })
	places := map[string]int{}
	for _, r := range records {
		key, ok := parseCopyKey(r.Key)
		if !ok {
			continue
		}
		if _, known := places[key.mailing]; !known {
			places[key.mailing], all = len(all), append(all, nil)
		}
		all[places[key.mailing]] = append(all[places[key.mailing]], mailingRecord{r, key})
	}
	return all, err
}

// isSettled reports whether all is delivered, and the user knows all else.
func (m mailing) isSettled() bool {
	return !slices.ContainsFunc(m, func(r mailingRecord) bool {
		return r.State != client.StateDelivered || r.key.command != "" || r.key.file != ""
	})
}

// rekey gives each record the key that a function returns for it.
func (m mailing) rekey(c *client.Client, keyOf func(mailingRecord) string) error {
	var changes errgroup.Group
	changes.SetLimit(maxRekeying)
	for _, r := range m {
		if key := keyOf(r); key != r.Key {
			changes.Go(func() error { return c.Records.SetKey(r.Serial, key) })
		}
	}
	return changes.Wait()
}

// release lets retention have the records.
func (m mailing) release(c *client.Client) error {
	return m.rekey(c, func(mailingRecord) string { return "" })
}

// asideName is the receipt file of a record whose own has gone to another message.
func asideName(file string, serial uint64) string { return fmt.Sprintf("%s.%d.json", file, serial) }

// mailingNamed returns one mailing, which is empty if no record has its key.
func mailingNamed(c *client.Client, id string) (mailing, error) {
	all, err := loadMailings(c)
	if i := slices.IndexFunc(all, func(m mailing) bool { return m[0].key.mailing == id }); i >= 0 {
		return all[i], err
	}
	return nil, err
}

// addressees gives each recipient of a mailing its key. Files has their receipt files, or is empty.
func addressees(id, command string, to []client.Identity, files []string) []client.Addressee {
	all := make([]client.Addressee, len(to))
	for i := range to {
		key := copyKey{mailing: id, to: to[i].String(), command: command}
		if len(files) > 0 {
			key.file = files[i]
		}
		all[i] = client.Addressee{To: to[i], Key: key.String()}
	}
	return all
}
