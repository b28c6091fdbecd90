package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/patience"
	"github.com/lanternet/lanternet/mail"
)

const devicesHelp = `List the devices that read an identity's mail, or add and remove some. The identity
is "me" by default. Mail is kept until each of its devices has acknowledged it.

An identity's first reader lists itself. Any other stops, and prints its key and
the command that adds it. So does one whose state was lost, which is a new device:
remove the old one too, or mail is kept for it until the mailbox is full.

A device is "joining" until another has read, and so has heard of it.
Changes work on any machine that has the identity's key.

A machine that has ever had the identity's key cannot be shut out. So keep that key
offline, and give each device its own: run "keygen" on the device, --grant what that
prints, and --join on the device with the grant. Once --remove returns, that device
can send, read and change nothing, and cannot open mail that is delivered later.
A sender unlocks each letter for such devices. If it has not, run --unlock.`

type devicesRun struct {
	*home
	add     []mail.DeviceKey // at most one
	remove  []mail.DeviceKey
	grantee string
	joined  mail.Grant
	unlock  bool
	name    string
	timeout time.Duration
}

type devicesResult struct {
	Devices []mail.ListedDevice `json:"devices"`
	Grant   mail.Grant          `json:"grant,omitzero"`
	// Unlocked counts the messages that have been, if that was tried.
	Unlocked *int `json:"unlocked,omitempty"`
}

func (a *app) devicesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "devices [NAME]", Short: "List, add and remove the devices that read an identity's mail", Long: devicesHelp,
		Args: cobra.MaximumNArgs(1),
		Example: "  lanternet devices bob\n  lanternet devices bob --add 5f1c9a07d2e4b638 --name laptop\n" +
			"  lanternet devices bob --remove 5f1c9a07d2e4b638\n" +
			"  lanternet devices firm --grant lnt1... --name laptop\n  lanternet devices laptop --join lng1...",
	}
	d := &devicesRun{home: a.newHome(cmd)}
	d.nodeFlags(cmd)
	f := cmd.Flags()
	f.Func("add", "keep mail for the device with this `key`", appendKey(&d.add))
	f.Func("remove", "keep no more mail for the device with this `key`; may be repeated", appendKey(&d.remove))
	f.StringVar(&d.grantee, "grant", "", "add the device for which keygen has printed this `key`, and print its grant")
	f.TextVar(&d.joined, "join", mail.Grant{}, "have this key act for the identity that has given it this `grant`")
	f.BoolVar(&d.unlock, "unlock", false, "let the devices that have keys of their own open all the mail that waits")
	f.StringVar(&d.name, "name", "", "what to call the device that is added; the identity's section can read it")
	f.DurationVar(&d.timeout, "timeout", time.Minute, "how long to wait for the section without progress")
	cmd.ValidArgsFunction = d.completeName
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, stop := interruptible(cmd)
		defer stop()
		ctx, cancel := patience.WithTimeout(ctx, d.timeout)
		defer cancel()
		return d.run(ctx, append(args, ownName)[0])
	}
	return cmd
}

func appendKey(keys *[]mail.DeviceKey) func(string) error {
	return func(text string) error {
		key, err := mail.ParseDeviceKey(text)
		*keys = append(*keys, key)
		return err
	}
}

func (d *devicesRun) run(ctx context.Context, name string) (err error) {
	if err := d.mustExist(name); err != nil {
		return err
	}
	added := len(d.add) + min(len(d.grantee), 1)
	switch {
	case added > 1 || d.name != "" && added == 0:
		return fail(exitUsage, errors.New("--add or --grant takes one device, and --name names that"), "give --add or --grant once")
	case !d.joined.IsZero() && (added+len(d.remove) > 0 || d.unlock):
		return fail(exitUsage, errors.New("--join is for the device, and the other flags for the identity's key"), "give --join alone")
	case !d.joined.IsZero():
		return d.join(name)
	}
	c, err := d.open(ctx, name, "mailbox", client.Config{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	if err := d.connect(ctx, c); err != nil {
		return err
	}
	var result devicesResult
	before, err := d.change(ctx, c)
	if err == nil {
		err = d.changeKeys(ctx, c, &result)
	}
	switch _, explained := errors.AsType[*failure](err); {
	case explained:
		return err
	case errors.Is(err, client.ErrDeviceEdit):
		return fail(exitUsage, err, "see the list with `lanternet devices %s`", name)
	case err != nil:
		return fail(exitFailure, err, "run it again")
	}
	devices, err := c.Devices(ctx)
	if err != nil {
		return err
	}
	result.Devices = append([]mail.ListedDevice{}, devices...)
	d.warnOfSharedKeys(before, devices)
	return d.print(result, func(w io.Writer) {
		if d.unlock {
			d.progress("unlocked %d messages", *result.Unlocked)
		}
		if result.Grant.IsZero() {
			showDevices(w, devices)
			return
		}
		d.progress("on the device, run `lanternet devices NAME --join` with this grant:")
		fmt.Fprintln(w, result.Grant)
	})
}

// change adds and removes. If it removes any, it returns the devices as they were.
func (d *devicesRun) change(ctx context.Context, c *client.Client) (before []mail.ListedDevice, err error) {
	if len(d.remove) > 0 {
		before, err = c.Devices(ctx)
	}
	switch {
	case err != nil:
	case len(d.add) > 0:
		err = c.AddDevice(ctx, d.add[0], d.name, d.remove...)
	case len(d.remove) > 0:
		err = c.RemoveDevice(ctx, d.remove...)
	}
	return before, err
}

func showDevices(w io.Writer, devices []mail.ListedDevice) {
	if len(devices) == 0 {
		fmt.Fprintln(w, "no device is listed: an identity's first reader lists itself, and any later one needs --add")
	}
	for _, d := range devices {
		fmt.Fprintln(w, d)
	}
}

// unlisted gives the step with which a reader goes on that is not among its identity's devices.
func unlisted(e *client.UnlistedError, name string, number uint8) error {
	if len(e.Devices) == 0 {
		return fail(exitUsage,
			fmt.Errorf("all the devices of %s have been removed, or its first has found no room to be listed", name),
			"to read here, run `lanternet devices %s --add %v`", name, e.Key)
	}
	old := "OLD"
	for _, d := range e.Devices {
		if len(e.Devices) == 1 || number > 0 && d.Number == number {
			old = d.Key.String()
		}
	}
	return fail(exitUsage, fmt.Errorf("this reader is not among the devices of %s, which are %s", name, e.Listed()),
		"if it is a further device, run `lanternet devices %[1]s --add %[2]v`; "+
			"if it replaces one, or has lost its state, run `lanternet devices %[1]s --add %[2]v --remove %[3]s`",
		name, e.Key, old)
}

// deviceFlag adds --device to a command that reads.
func deviceFlag(cmd *cobra.Command, device *mail.Device) {
	// With this mail is kept for a device before it has ever run, a gain that has no figure. It is off because most
	// identities have one reader, and `devices` adds others. Turn it on to set several up from one script.
	// See journal/devices.md.
	const usage = "read as device `n/count`; the identity's first reader thereby reserves the other numbers"
	cmd.Flags().Func("device", usage, func(text string) (err error) {
		*device, err = mail.ParseDevice(text)
		return err
	})
}

// useBy names the state of one use of an identity. Each numbered device has its own, in case they share a machine.
func useBy(use string, device mail.Device) string {
	if device.Number <= 1 {
		return use
	}
	return fmt.Sprintf("%s%d", use, device.Number)
}
