package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/textfile"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const removedHint = "only the holder of the identity's key can grant it again, with `lanternet devices --grant`"

// grantName is the file beside a key that says for which identity that key acts.
const grantName = "grant.txt"

func (h *home) grantFile(name string) string { return filepath.Join(h.dir, name, grantName) }

// grant returns the grant of a named key, which is zero for an identity's own.
func (h *home) grant(name string) (mail.Grant, error) {
	text, err := os.ReadFile(h.grantFile(name))
	if errors.Is(err, fs.ErrNotExist) {
		return mail.Grant{}, nil
	}
	var grant mail.Grant
	if err == nil {
		grant, err = mail.ParseGrant(string(textfile.Decode(text)))
	}
	if err != nil {
		const hint = "give the grant again with `lanternet devices %s --join lng1...`"
		return grant, fail(exitUsage, fmt.Errorf("%s: %w", h.grantFile(name), err), hint, name)
	}
	return grant, nil
}

// identityOf returns whom a named key acts for.
func (h *home) identityOf(name string, secret *quorum.Secret) (client.Identity, error) {
	grant, err := h.grant(name)
	return client.Identity(grant.For(secret.Public())), err
}

// join has a key act for the identity that has given it a grant. It asks no node.
func (d *devicesRun) join(name string) error {
	network, err := d.network()
	if err != nil {
		return err
	}
	secret, err := node.ReadKey(d.keyFile(name))
	if err != nil {
		return err
	}
	if !d.joined.Covers(network, secret.Public()) {
		return fail(exitUsage, fmt.Errorf("that grant is not for the key of %s in this network, or is mistyped", name),
			"where the identity's key is, run `lanternet devices NAME --grant %v`", client.IdentityOf(secret))
	}
	identity := client.Identity(d.joined.Terms().Identity)
	entries, _ := os.ReadDir(filepath.Join(d.dir, name)) // which has the key
	if before, err := d.identityOf(name, secret); err == nil && before != identity && slices.ContainsFunc(entries, fs.DirEntry.IsDir) {
		return fail(exitUsage, fmt.Errorf("%s has been used as %v, whose state is still here", name, before),
			"make the device a new key with `lanternet keygen`")
	}
	if err := node.ReplaceFile(d.grantFile(name), fmt.Appendln(nil, d.joined)); err != nil {
		return err
	}
	result := map[string]any{"name": name, "identity": identity, "key": mail.PlaceOf(secret.Public())}
	return d.print(result, func(w io.Writer) { fmt.Fprintf(w, "%s now acts as %v\n", name, identity) })
}

// changeKeys grants and unlocks. A grant unlocks too, since the mail that waits may never have had an unlock, or may have
// outlasted it.
func (d *devicesRun) changeKeys(ctx context.Context, c *client.Client, result *devicesResult) error {
	keys := client.DeviceKeysOf(c)
	if d.grantee != "" {
		device, err := d.resolve(d.grantee)
		if err != nil {
			return err
		}
		if result.Grant, err = keys.Grant(ctx, device, d.name); err != nil {
			return err
		}
	}
	if d.grantee == "" && !d.unlock {
		return nil
	}
	count, err := keys.Unlock(ctx)
	result.Unlocked = &count
	if errors.Is(err, client.ErrIncomplete) && !d.unlock {
		d.progress("some waiting mail may stay locked until you run this command with --unlock: %v", err)
		return nil
	}
	return err
}

// warnOfSharedKeys says which of the listed and the removed devices no list can shut out.
func (d *devicesRun) warnOfSharedKeys(before, after []mail.ListedDevice) {
	for _, device := range before {
		if !device.OwnKey && !device.Key.IsPlace() && slices.Contains(d.remove, device.Key) {
			d.progress("%v had the identity's own key, and is not shut out: no more mail is kept for it", device.Key)
		}
	}
	for _, device := range after {
		if !device.OwnKey && d.grantee != "" {
			d.progress("mail is still kept for %v, which has the identity's own key; --remove it if it reads no more", device.Key)
		}
	}
}
