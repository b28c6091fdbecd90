package gateway

import (
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/mail"
)

// Package livetest/stored opens what a release really wrote. These tests have the cases that its data lacks.

func TestWhatALogOfFormat1SaysOfEachKey(t *testing.T) {
	used := func(key string, count uint64) formerEntry {
		return formerEntry{Entry: keylog.Entry{Key: key, Receipt: &keylog.Receipt{}}, count: count, stage: 2}
	}
	deleted := func(key string, count uint64) formerEntry {
		return formerEntry{keylog.Entry{Key: key}, formerUse{Ticket: 1, Stamp: 200}, count, formerDeleted}
	}
	pages := []formerPage{
		{epoch: 7, entries: []formerEntry{
			deleted(formerSeal, 7), deleted(formerHorizon, 100), {
				Entry: keylog.Entry{Key: "leaving"},
			}, used("reused", 1),
			deleted("deleted", 0), deleted("pending anew", 0), deleted("pending before", 0), deleted("the same use", 0),
			deleted("a repeat", 0), deleted("#3", 0), deleted("used since", 0),
		}},
		{epoch: 7, entries: []formerEntry{used("reused", 0), deleted("reused", 0), used("deleted", 0)}},
		{epoch: 6, entries: []formerEntry{used("void", 0)}},
	}
	pending := formerUses{
		"pending anew": {2, 300}, "pending before": {2, 150}, "the same use": {1, 300}, "a repeat": {3, 300},
		"ancient": {2, 50}, "new": {2, 150},
	}
	keys := keylog.NewSet()
	keys.Merge(keylog.Page{
		Contents: keylog.Contents{Entries: []keylog.Entry{{Key: "used since", Receipt: &keylog.Receipt{}}}},
	}, [8]byte{})
	pending.convert(pages, keys)
	for key, want := range map[string]keylog.Stage{
		"leaving": keylog.Claimed, "reused": keylog.Arrived, "used since": keylog.Arrived,
		"void": keylog.Free, "pending anew": keylog.Free,
		"deleted": keylog.Spent, "pending before": keylog.Spent, "the same use": keylog.Spent, "a repeat": keylog.Spent,
	} {
		if _, got := keys.Get(key); got != want {
			t.Errorf("%s has stage %d, want %d", key, got, want)
		}
	}
	if doubted := pending.doubted(keys); !slices.Equal(doubted, []string{"ancient"}) {
		t.Errorf("it doubts %q", doubted)
	}
}

// editJournal changes the journal of a gateway that is closed.
func editJournal(t *testing.T, config Config, edit func(*boltfile.Tx)) {
	t.Helper()
	db, err := boltfile.Open(filepath.Join(config.Client.Dir, "journal.db"))
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	if err := db.Update(func(tx *boltfile.Tx) error { edit(tx); return nil }); err != nil {
		t.Fatal(err)
	}
}

func TestAJournalOfFormat1IsMigrated(t *testing.T) {
	config := offline(t)
	format4(t, config, "pending")
	editJournal(t, config, func(tx *boltfile.Tx) {
		tx.Bucket(formatBucket).Delete(formatBucket)
		put(tx.Bucket(recordBucket), []byte("doubted"), oldRecord{Key: "doubted", State: "refused", Doubted: true})
		reposts, _ := tx.CreateBucketIfNotExists([]byte("reposts"))
		for _, key := range []string{"pending", "reposted"} {
			repost := map[string]any{"Record": oldRecord{Key: key, To: bob, State: "pending"}, "Posts": []formerUse{{1, 2}}}
			put(reposts, []byte(key), repost)
		}
	})
	g := open(t, config)
	for key, want := range map[string]int{"pending": 202, "reposted": 202, "doubted": http.StatusGone} {
		if got := g.call("GET", "http://localhost/v1/messages/"+key+"?wait=0", ""); got.Code != want {
			t.Errorf("%s gives %d, want %d: %s", key, got.Code, want, got.Body)
		}
	}
	if sent := g.client.Sent(bob); sent != 2 {
		t.Errorf("%d messages are signed", sent)
	}
}

func TestAJournalOfALaterFormatIsRefused(t *testing.T) {
	config := offline(t)
	open(t, config).Close()
	editJournal(t, config, func(tx *boltfile.Tx) { put(tx.Bucket(formatBucket), formatBucket, 11) })
	_, err := Open(config)
	if err == nil || !strings.Contains(err.Error(), "has format 11, and this build reads 1 to 10") {
		t.Error(err)
	}
}

// A gateway that has lost its state has only its configuration to find its keys by.
func TestAGatewayStartsOnlyWithTheNumberOfItsLog(t *testing.T) {
	config := offline(t)
	for _, c := range []struct {
		device, keyLog uint8
		cause          string
	}{
		{0, 0, ""}, {1, 0, ""}, {2, 0, ""}, {2, 1, ""},
		{0, 2, ""}, {2, 0, "--key-log 2"}, {2, 2, ""}, {0, 0, "--key-log 2"}, {0, 1, "--key-log 2"},
	} {
		config.Client.Device, config.KeyLog = mail.Device{Number: c.device, Of: min(c.device, 1) * 2}, c.keyLog
		g, err := Open(config)
		if err == nil {
			g.Close()
		}
		if (err == nil) != (c.cause == "") || err != nil && !strings.Contains(err.Error(), c.cause) {
			t.Fatalf("%+v: %v", c, err)
		}
	}
}
