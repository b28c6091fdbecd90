package client_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
)

var errDisk = errors.New("the disk is full")

// faulted is a sender to whose store something happens.
type faulted struct {
	*world
	sender *client.Client
	dir    string
	next   string // the directory that the next client finds
	lost   bool   // the original has failed after its backup, with what only it had saved
}

// backUp has the next client find the directory as it is now.
func (f *faulted) backUp() {
	f.next = f.TempDir()
	// A copy that goes meanwhile is left out, as by any program that makes backups.
	if err := os.CopyFS(f.next, os.DirFS(f.dir)); err != nil && !errors.Is(err, os.ErrNotExist) {
		f.Error(err)
	}
}

// fault stands in for each commit from the one that is swept. Since counts from that one.
type fault func(f *faulted, since int, commit func() error) (doubtful bool, err error)

// backupThenLoss backs the directory up, and loses the original so many commits later.
func backupThenLoss(later int) fault {
	return func(f *faulted, since int, commit func() error) (bool, error) {
		if since > later {
			f.lost = true
			return false, errDisk
		}
		err := commit()
		if since == 0 {
			f.backUp()
		}
		return false, err
	}
}

var faults = map[string]fault{
	"Close": func(f *faulted, _ int, commit func() error) (bool, error) {
		go f.sender.Close()
		return false, commit()
	},
	"KillOrFailure": func(*faulted, int, func() error) (bool, error) { return false, errDisk },
	"FailureHalfWay": func(_ *faulted, _ int, commit func() error) (bool, error) {
		return true, errors.Join(commit(), errDisk)
	},
	"Backup":            backupThenLoss(1000),
	"BackupAndThenLoss": backupThenLoss(3),
	"BackupWithoutCopy": func(f *faulted, since int, commit func() error) (bool, error) {
		_, err := backupThenLoss(1000)(f, since, commit)
		return false, errors.Join(err, os.RemoveAll(filepath.Join(f.next, "sending")))
	},
}

// sweep sends three letters with a fault from one commit on, and reports whether there were that many commits.
func (w *world) sweep(fault fault, from int) bool {
	f := &faulted{world: w, dir: w.TempDir()}
	f.next, f.sender = f.dir, w.open(client.Config{Secret: alice(), Dir: f.dir})
	var commits atomic.Int32
	f.sender.InterceptCommits(func(commit func() error) (bool, error) {
		if since := int(commits.Add(1)) - 1 - from; since >= 0 {
			return fault(f, since, commit)
		}
		return false, commit()
	})
	var due, afterBackup []string
	for _, content := range []string{"before", string(noise(8 * mail.PartSize)), "after"} {
		_, err := f.sender.Post(w.Context(), client.IdentityOf(bob()), mail.Envelope{}, strings.NewReader(content))
		if err == nil || errors.Is(err, client.ErrMaybeSaved) {
			due = append(due, content)
		}
		if int(commits.Load()) > from+1 {
			afterBackup = append(afterBackup, content)
		}
	}
	for _, s := range f.sender.Pending() {
		_, _ = s.Delivered(w.within(time.Minute)) // or the fault has ended the client
	}
	_ = f.sender.Close()
	next := w.open(client.Config{Secret: alice(), Dir: f.next})
	w.delivered(w.send(next, "last"), time.Minute)
	w.check(next.Close())
	if copies, _ := os.ReadDir(filepath.Join(f.next, "sending")); len(copies) > 0 {
		w.Errorf("%d copies are left", len(copies))
	}
	got := w.take()
	due = slices.DeleteFunc(append(due, "last"), func(letter string) bool {
		return f.lost && slices.Contains(afterBackup, letter) && !slices.Contains(got, letter)
	})
	if !slices.Equal(got, due) {
		w.Fatalf("at commit %d, %.6q have arrived, want %.6q", from, got, due)
	}
	return int(commits.Load()) > from
}

// take empties the recipient's mailbox.
func (w *world) take() (got []string) {
	reader := w.open(client.Config{Secret: bob()})
	for letter, err := range reader.Drain(w.within(10 * time.Minute)) {
		w.check(err)
		got = append(got, string(letter.Payload))
		w.ack(reader, letter)
	}
	w.check(reader.Close())
	return got
}

func (w *world) takeAll(want ...string) {
	w.Helper()
	if got := w.take(); !slices.Equal(got, want) {
		w.Fatalf("%.6q have arrived, want %.6q", got, want)
	}
}

func TestWhatIsSavedArrivesWhateverBefallsACommit(t *testing.T) {
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				from := 0
				for w.sweep(fault, from) {
					from++
				}
				if from < 8 {
					t.Errorf("there were only %d commits", from)
				}
			})
		})
	}
}

// savedFile leaves a letter and a file in a directory, unsent, and returns the path of the file's copy.
func (w *world) savedFile(content []byte) (config client.Config, path string) {
	config = client.Config{Secret: alice(), Dir: w.TempDir()}
	sender := w.open(config)
	w.send(sender, "before")
	w.postFile(sender, mail.Envelope{}, content)
	w.check(sender.Close())
	copies, err := filepath.Glob(filepath.Join(config.Dir, "sending", "*"))
	w.check(err)
	return config, copies[0]
}

func TestABackupFinishesAFileHoweverFarTheOriginalHasGone(t *testing.T) {
	const parts = mail.Window + 80
	for name, sent := range map[string]int64{"Near": 10, "BeyondARecount": mail.Window + 2, "ToTheEnd": parts} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				content, backup := noise(parts*mail.PartSize), t.TempDir()
				config, _ := w.savedFile(content)
				w.check(os.CopyFS(backup, os.DirFS(config.Dir)))
				original := w.open(config)
				w.awaitBytes(original.Pending()[1], sent*mail.PartSize)
				w.check(original.Close())
				config.Dir = backup
				w.check(w.receiptOf(w.open(config).Pending()[1]).Shows(w.chain.Network, client.IdentityOf(bob()), content))
				w.takeAll("before", string(content))
			})
		})
	}
}

func TestADamagedCopyIsNeverSigned(t *testing.T) {
	content := noise(5*mail.PartSize + 1)
	for name, damaged := range map[string][]byte{
		"Changed": slices.Concat(content[:100_000], make([]byte, 4096), content[104_096:]),
		"Cut":     content[:len(content)-1],
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				config, path := w.savedFile(content)
				running := w.open(config)
				w.check(os.WriteFile(path, damaged, 0o600))
				if err := running.Wait(w.within(time.Minute)); !errors.Is(err, client.ErrDamaged) {
					t.Fatalf("a running client ends with %v", err)
				}
				w.check(running.Close())
				config.Network = w.chain.Network
				if _, err := client.Open(config); !errors.Is(err, client.ErrDamaged) {
					t.Fatalf("opening gives %v", err)
				}
				holding := w.open(client.Config{Secret: alice(), Dir: config.Dir, Hold: true})
				if err := holding.Pending()[0].Intact(); !errors.Is(err, client.ErrDamaged) {
					t.Errorf("an application that holds the file is told %v", err)
				}
				w.check(errors.Join(holding.Close(), os.WriteFile(path, content, 0o600)))
				w.receiptOf(w.open(config).Pending()[0])
				w.takeAll("before", string(content))
			})
		})
	}
}

func TestDeletingACopyGivesUpOnlyItsFile(t *testing.T) {
	inWorld(t, func(w *world) {
		config, path := w.savedFile(noise(5 * mail.PartSize))
		w.check(os.Remove(path))
		sender := w.open(config)
		if _, err := sender.Pending()[1].Delivered(w.within(time.Minute)); !errors.Is(err, client.ErrCopyLost) {
			t.Errorf("the file ends with %v", err)
		}
		w.delivered(w.send(sender, "after"), time.Minute)
		w.takeAll("before", "after")
	})
}
