package record

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// It is off because such devices have no order among them, which the sweep could then not demand.
var sweepKeys = flag.Bool("keys", false, "give the sweep's devices keys of their own, and have the lost ones go on as thieves")

func TestHistoriesOfRevocableDevicesKeepThePromises(t *testing.T) {
	long(t)
	sweep(emptyFleet(t), must(os.Executable()), *seed, true)
}

const grantFile = "grant.txt"

// keyed reports whether a user's devices have keys of their own. The worker's have not, since it needs a dead list.
func (u *user) keyed() bool { return u.keys && u.name != worker }

// own runs `devices` where the identity's key is.
func (u *user) own(flags ...string) (stdout string) {
	code, stdout, stderr := u.lanternet(append([]string{"devices", u.name, "--json"}, flags...)...)
	if code != 0 {
		u.wrong(u.name, "devices %v ended with %d: %s", flags, code, stderr)
	}
	return stdout
}

// takeKey replaces the identity's key in a new device's directory with one that is granted.
func (d *device) takeKey() {
	dir, secret := filepath.Join(d.home, d.user.name), quorum.GenerateSecret()
	must(0, os.Remove(filepath.Join(dir, "identity.key")))
	must(0, node.WriteKey(filepath.Join(dir, "identity.key"), secret))
	var granted struct{ Grant string }
	_ = json.Unmarshal([]byte(d.own("--grant", client.IdentityOf(secret).String())), &granted) // A failure is noted.
	must(0, os.WriteFile(filepath.Join(dir, grantFile), []byte(granted.Grant), 0o600))
	d.key = mail.PlaceOf(secret.Public()).String()
}

func grantIn(dir string) (grant mail.Grant) {
	text, _ := os.ReadFile(filepath.Join(dir, grantFile)) // It may have none.
	must(0, grant.UnmarshalText(text))
	return grant
}

// line names the device in its labels. The checker demands order among the devices that share the part before the slash.
func (d *device) line() string {
	if !d.keyed() {
		return d.actor
	}
	return strings.Replace(d.actor, d.user.name, fmt.Sprint(d.user.name, groupMark, d.key[:4]), 1)
}

// steal has a removed device try all that it could do before. The checker also notices any effect.
func (d *device) steal(victim string) {
	other, name := d.id(victim).String(), d.user.name
	each([][]string{
		{"send", other, "as the firm", "--as", name},
		{"recv", name, "--drain", "--keep"},
		{"mailbox", name, "--discard", other},
		{"mailbox", name, "--block", other},
	}, func(args []string) {
		code, stdout, stderr := d.lanternet(append(args, "--identities", d.home)...)
		if code == 0 || !strings.Contains(stderr, "has been removed") {
			d.wrong(d.actor, "once it was removed, %v ended with %d: %s%s", args, code, stdout, stderr)
		}
	})
}

// unlockOrphans does as the guide says for the mail of a device that has forgotten it. That mail may be on its way.
func (d *device) unlockOrphans() {
	for _, u := range d.users {
		if u == d.user || !u.keyed() {
			continue
		}
		d.unlocking.Go(func() {
			for range 3 {
				time.Sleep(3 * time.Second)
				u.own("--unlock")
			}
		})
	}
}
