package client_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
)

func TestACopyThatWasBadAtTheMigrationCanBeMended(t *testing.T) {
	for name, harm := range map[string]func(string) error{
		"Missing": os.Remove,
		"Empty":   func(path string) error { return os.Truncate(path, 0) },
		"Short":   func(path string) error { return os.Truncate(path, 2*mail.PartSize+1) },
		"Long":    func(path string) error { return os.Truncate(path, 9*mail.PartSize) },
	} {
		for _, remedy := range []string{"ByMend", "ByHand"} {
			t.Run(name+remedy, func(t *testing.T) {
				inWorld(t, func(w *world) { w.migrateAndMend(harm, remedy) })
			})
		}
	}
}

func (w *world) migrateAndMend(harm func(path string) error, remedy string) {
	content, config := noise(8*mail.PartSize+1), client.Config{Secret: alice(), Dir: w.TempDir(), Hold: true}
	sender := w.open(config)
	_, err := sender.Post(w.Context(), client.IdentityOf(bob()), mail.Envelope{}, bytes.NewReader(content))
	w.check(err)
	copies, _ := filepath.Glob(filepath.Join(config.Dir, "sending", "*"))
	w.check(errors.Join(sender.Close(), client.ToFormat3(config.Dir), harm(copies[0])))

	sender = w.open(config)
	if sender.Pending()[0].Intact() == nil {
		w.Fatal("the bad copy is intact")
	}
	if remedy == "ByMend" {
		w.check(sender.Pending()[0].Mend(bytes.NewReader(content)))
	} else {
		w.check(errors.Join(sender.Close(), os.WriteFile(copies[0], content, 0o600)))
		sender = w.open(config)
		w.check(sender.Pending()[0].Intact())
	}

	w.check(errors.Join(sender.Close(), os.WriteFile(copies[0], make([]byte, len(content)), 0o600)))
	sender = w.open(config)
	file := sender.Pending()[0]
	if err := file.Intact(); !errors.Is(err, client.ErrDamaged) {
		w.Fatalf("other content after the mending gives %v", err)
	}
	w.check(file.Mend(bytes.NewReader(content)))
	file.Release()
	_, err = file.Delivered(w.within(time.Minute))
	w.check(err)
	w.takeAll(string(content))
}
