package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func (w *world) mailOf(secret *quorum.Secret) (got []string) {
	for letter, err := range w.open(client.Config{Secret: secret}).Drain(w.within(10 * time.Minute)) {
		if w.check(err); !letter.Incomplete {
			got = append(got, string(letter.Payload))
		}
	}
	return got
}

func (w *world) finishAll(c *client.Client) {
	w.Helper()
	for _, s := range c.Pending() {
		_, err := s.Delivered(w.within(30 * time.Minute))
		w.check(err)
	}
}

func copiesIn(dir string) int {
	copies, _ := os.ReadDir(filepath.Join(dir, "sending"))
	return len(copies)
}

// Texts and files go to some recipients, singly and to many, through outages, restarts and kills. Each recipient reads
// all that was saved for it, once and in order, and each message has a record from the moment that it is saved.
func TestAMessageToManyIsAnOrdinaryMessageForEach(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) { w.randomMailings(rand.New(rand.NewPCG(seed, 1))) })
		})
	}
}

func (w *world) randomMailings(r *rand.Rand) {
	config, secrets := client.Config{Secret: alice(), Dir: w.TempDir()}, []*quorum.Secret{bob(), secretIn("01"), secretIn("10")}
	c, due, saved := w.open(config), map[client.Identity][]string{}, 0
	for step := range 14 {
		switch r.IntN(5) {
		case 0:
			w.silenceSends(r.IntN(2) == 0)
		case 1:
			killed := c
			synctest.Wait()
			config.Dir = w.copyOf(config.Dir)
			w.check(killed.Close())
			c = w.open(config)
		case 2:
			c = w.reopen(c, config)
		}
		content, e := fmt.Sprint("text ", step), mail.Envelope{}
		if r.IntN(2) == 0 {
			content, e.Sent = strings.Repeat(content, mail.PartSize/2), chain.Millis(time.Now())
		}
		var all []client.Addressee
		for _, i := range r.Perm(len(secrets))[r.IntN(len(secrets)):] {
			all = append(all, client.Addressee{To: client.IdentityOf(secrets[i])})
		}
		if r.IntN(3) > 0 {
			w.check(c.Records.SendAll(quorum.Hash{}, all, e, strings.NewReader(content)))
		} else if _, err := c.Post(w.within(time.Second), all[0].To, e, strings.NewReader(content)); err == nil {
			all = all[:1]
		} else {
			all = nil // it has waited behind a file
		}
		for _, a := range all {
			w.check(a.Err)
			due[a.To], saved = append(due[a.To], content), saved+1
		}
		if _, records := w.listed(c, client.Query{}); len(records) != saved {
			w.Fatalf("%d messages are saved, and %d have records", saved, len(records))
		}
		time.Sleep(time.Duration(r.IntN(1500)) * time.Millisecond)
	}
	w.silenceSends(false)
	w.finishAll(c)
	if _, records := w.listed(c, client.Query{States: []client.State{client.StateDelivered}}); len(records) != saved {
		w.Errorf("%d of %d records say delivered", len(records), saved)
	}
	if w.check(c.Close()); copiesIn(config.Dir) > 0 {
		w.Error("a copy is left")
	}
	for _, secret := range secrets {
		if got, want := w.mailOf(secret), due[client.IdentityOf(secret)]; !slices.Equal(got, want) {
			w.Errorf("%.8q have arrived, want %.8q", got, want)
		}
	}
}

func TestSendAll(t *testing.T) {
	for name, test := range map[string]func(*world, client.Config, []client.Addressee){
		"SavesInOneCommitAndOneCopy": sendAllSavesInOneCommitAndOneCopy,
		"GoesOnBehindALostFile":      sendAllGoesOnBehindALostFile,
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				all := []client.Addressee{{To: client.IdentityOf(bob())}, {To: client.IdentityOf(secretIn("01"))}}
				test(w, client.Config{Secret: alice(), Dir: w.TempDir()}, all)
			})
		})
	}
}

func sendAllSavesInOneCommitAndOneCopy(w *world, config client.Config, all []client.Addressee) {
	for i := range 100 {
		all = append(all, client.Addressee{To: client.IdentityOf(quorum.NewSecret([32]byte{byte(i)}))})
	}
	w.silenceSends(true)
	c := w.open(config)
	c.InterceptCommits(func(commit func() error) (bool, error) {
		err := commit()
		if pending := len(c.Pending()); pending > 0 && pending < len(all) {
			w.Errorf("a commit has come after %d of %d messages", pending, len(all))
		}
		return false, err
	})
	w.check(c.Records.SendAll(quorum.Hash{}, all, mail.Envelope{Name: "f"}, bytes.NewReader(noise(3*mail.PartSize))))
	if c = w.reopen(c, config); len(c.Pending()) != len(all) || copiesIn(config.Dir) != 1 {
		w.Errorf("%d messages are saved, in %d copies", len(c.Pending()), copiesIn(config.Dir))
	}
}

func sendAllGoesOnBehindALostFile(w *world, config client.Config, all []client.Addressee) {
	w.silenceSends(true)
	c := w.open(config)
	w.check(c.Records.SendAll(quorum.Hash{}, all, mail.Envelope{Name: "f"}, bytes.NewReader(noise(3*mail.PartSize))))
	w.check(c.Records.SendAll(quorum.Hash{}, all, mail.Envelope{}, strings.NewReader("later")))
	w.check(errors.Join(c.Close(), os.RemoveAll(filepath.Join(config.Dir, "sending"))))
	w.silenceSends(false)
	c = w.open(config)
	for _, s := range c.Pending() {
		_, err := s.Delivered(w.within(10 * time.Minute))
		if _, size := s.Progress(); size > 0 != errors.Is(err, client.ErrCopyLost) || size == 0 && err != nil {
			w.Errorf("message %d ends with %v", s.Number, err)
		}
	}
	if got := w.mailOf(bob()); !slices.Equal(got, []string{"later"}) {
		w.Errorf("%.8q have arrived", got)
	}
}

// A program hands over all that it has not seen delivered, at each of its starts during an outage.
func TestQueueAtAgainIsTheSameMessage(t *testing.T) {
	inWorld(t, func(w *world) {
		config, to := client.Config{Secret: alice(), Dir: w.TempDir()}, client.IdentityOf(bob())
		w.silenceSends(true)
		c, e := w.open(config), mail.Envelope{Sent: chain.Millis(time.Now())}
		contents := []string{"tea", "cake", string(noise(3 * mail.PartSize))}
		places := []quorum.Hash{c.Records.NewPlace(), c.Records.NewPlace(), c.Records.NewPlace()}
		for range 3 {
			for i, content := range contents {
				s, err := c.Records.QueueAt(w.within(time.Second), "", places[i], to, e, strings.NewReader(content))
				w.check(err)
				w.check(s.Save())
				if _, err := c.Records.QueueAt(w.Context(), "", places[i], to, e, strings.NewReader(content+"!")); err == nil {
					w.Errorf("place %d has taken other content", i)
				}
			}
			c = w.reopen(c, config)
		}
		w.silenceSends(false)
		w.finishAll(c)
		if w.lists(c, "5:delivered 2:delivered 1:delivered"); !slices.Equal(w.mailOf(bob()), contents) {
			w.Error("other mail has arrived")
		}
	})
}

// The original has sent more parts than members can recount.
func TestABackupFromBeforeQueueAtFinishesALargeFile(t *testing.T) {
	inWorld(t, func(w *world) {
		to, content := client.IdentityOf(bob()), noise((recountable+10)*mail.PartSize)
		original, e := w.open(client.Config{Secret: alice(), Dir: w.TempDir()}), mail.Envelope{Sent: chain.Millis(time.Now())}
		place := original.Records.NewPlace()
		for _, c := range []*client.Client{original, w.open(client.Config{Secret: alice(), Dir: w.TempDir()})} {
			s, err := c.Records.QueueAt(w.Context(), "", place, to, e, bytes.NewReader(content))
			w.check(err)
			_, err = s.Delivered(w.within(time.Hour))
			w.check(err)
		}
		if got := w.mailOf(bob()); len(got) != 1 {
			w.Errorf("it has arrived %d times", len(got))
		}
	})
}
