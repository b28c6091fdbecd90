package gateway

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"runtime"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/quorum"
)

// sharedBits of the log's address are the gateway's. So the two have one section, with up to a million nodes.
const sharedBits = 16

// logName is what the log's identity follows from, besides the gateway's secret.
type logName struct {
	Number uint8  `json:"Device"` // see Config.KeyLog
	Try    uint64 // where to start looking for an address that is near enough
	// Host is the identity whose log it is, if that is another.
	Host *client.Identity `json:",omitempty"`
	// Since is the least sent.Record.Place of a record that was made with this log. It is zero for the first log.
	Since uint64 `json:",omitempty"`
}

// search looks for the log's identity for some tenths of a second, and returns it if it is found.
// That takes about four searches.
func (n *logName) search(owner *client.Config) *quorum.Secret {
	return n.searchAmong(owner, 1<<sharedBits/4)
}

func (n *logName) searchAmong(owner *client.Config, tries uint64) *quorum.Secret {
	seed, near := owner.Secret.Seed(), owner.Identity().Address().Prefix(sharedBits)
	mac := hmac.New(sha256.New, seed[:])
	for end := n.Try + tries; n.Try < end; n.Try++ {
		mac.Reset()
		mac.Write(binary.BigEndian.AppendUint64(append([]byte("lanternet/1/gateway-keys"), n.Number), n.Try))
		if secret := quorum.NewSecret([32]byte(mac.Sum(nil))); near.Contains(client.IdentityOf(secret).Address()) {
			return secret
		}
	}
	return nil
}

// logName returns the name of the log that a configuration asks for. It refuses any but the saved one, unless it is
// asked for a higher number outright. So the configuration, which is all that a lost state leaves, names the log.
func (j *journal) logName(config *Config) (name logName, err error) {
	asked, outright := logName{Number: config.logNumber()}, config.KeyLog
	if config.sharesLog() {
		asked = logName{Number: config.host.config.logNumber(), Host: new(config.host.Identity())}
	}
	err = j.change(func(b books) error {
		if value := b.Bucket(logBucket).Get(logBucket); value != nil {
			if err := json.Unmarshal(value, &name); err != nil {
				return err
			}
		}
		sameHost := name.Host != nil && asked.Host != nil && *name.Host == *asked.Host
		if sameHost {
			outright = asked.Number // the host has been asked for it
		}
		switch {
		case name.Number == 0 || outright > name.Number:
			name = asked
		case name.Host == nil && asked.Host != nil:
			return fmt.Errorf("its keys are in a log of its own; add %d to its line in --others", name.Number)
		case name.Host != nil && !sameHost:
			const text = "its keys are in the log of the gateway of %v; leave it among that one's --others, " +
				"or begin an empty log with --key-log %d"
			return fmt.Errorf(text, *name.Host, name.Number+1)
		case name.Number != asked.Number:
			const text = "this gateway's keys are in log %d, and not in log %d; start it with --key-log %[1]d"
			return fmt.Errorf(text, name.Number, asked.Number)
		}
		if name.Number > 1 && name.Since == 0 {
			name.Since = b.nextPlace()
		}
		return put(b.Bucket(logBucket), logBucket, name)
	})
	j.span = logSpan{number: name.Number, since: name.Since}
	if config.sharesLog() {
		j.span.scope = scopeOf(client.IdentityOf(config.Client.Secret))
	}
	return name, err
}

func (c *Config) logNumber() uint8 { return cmp.Or(c.KeyLog, 1) }

func (j *journal) saveLogName(name logName) error {
	return j.db.Update(func(tx *boltfile.Tx) error { return put(tx.Bucket(logBucket), logBucket, name) })
}

// searching has an element for each search in the process. Many new identities must leave cores to those at work.
var searching = make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1))

// findLog returns the log's identity. One that was found before does not wait behind searches.
func (j *journal) findLog(ctx context.Context, name logName, config *client.Config) (*quorum.Secret, error) {
	secret := name.searchAmong(config, 1)
	if secret != nil {
		return secret, nil
	}
	select {
	case searching <- struct{}{}:
		defer func() { <-searching }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	for secret == nil { // each step is saved, or a gateway that keeps being killed might never get there
		secret = name.search(config)
		if err := cmp.Or(j.mustSave(j.saveLogName(name)), context.Cause(ctx)); err != nil {
			return nil, err
		}
	}
	return secret, nil
}

// keepOwnLog gives the log its clients, which have no directories, and runs its keeper.
func (g *Gateway) keepOwnLog(name logName) error {
	secret, err := g.journal.findLog(g.keys.keeping, name, &g.config.Client)
	if err != nil {
		return err
	}
	config := client.Config{Network: g.config.Client.Network, Secret: secret, Beside: g.client, Log: g.log}
	config.Undated, config.RolledBack = true, g.keys.keyLog.noteRollback
	config.Reader = client.Sole // every copy of the gateway reads the whole log, and acknowledges for all
	writers := newLogWriters(&config, &g.config.Client)
	if err := writers[0].open(); err != nil {
		return err
	}
	reader := &logWriter{config: &config, secret: writers[0].secret} // which only reads, and only after a rollback
	g.keys.keyLog.reader = writers[0].client
	g.keys.keyLog.newReader = func() (pageReader, error) {
		err := cmp.Or(reader.close(), reader.open())
		return reader.client, err
	}
	for i := range writers {
		g.keys.keyLog.writers[i] = &writers[i]
	}
	return errors.Join(g.keys.keepKeys(), reader.close(), writers.close())
}
