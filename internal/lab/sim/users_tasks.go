package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
)

// succeeds returns a task that must not fail.
func (s *session) succeeds(what string, then func()) *clientcore.Task {
	return s.newTask(what, func(err error) {
		if err != nil && s.device.disasters == 0 {
			s.w.fail(Liveness, "%s could not %s: %v", s.device.name, what, err)
		} else if err == nil {
			s.w.note("could "+what, "device", s.device.name)
			then()
		}
	})
}

// addDevice adds the session's own device, in place of the lost ones.
func (s *session) addDevice() {
	d := s.device
	add := clientcore.AddDevice{Identity: &s.identity, Key: d.rule.Key, Name: d.name}
	replaced := slices.DeleteFunc(slices.Clone(d.devices), func(o *userDevice) bool { return !o.lost || !o.removable() })
	for _, other := range replaced {
		add.Replaced, other.listing = append(add.Replaced, other.rule.Key), removing
	}
	d.edited, d.adding = true, d.adding+1
	add.Task = s.succeeds("add a device", func() {
		d.adding, d.added = d.adding-1, true
		d.noteListed()
		for _, other := range replaced {
			other.listing = removed
		}
	})
	s.step(add)
}

// removable reports whether the device is listed, and no addition that is still on its way could list it again.
func (d *userDevice) removable() bool { return d.listing == listed && d.adding == 0 }

// removeDevice removes another device, which its user then throws away.
func (s *session) removeDevice() {
	d := s.device
	other := pick(d.dice, d.devices)
	if other == d || !other.removable() {
		return
	}
	other.listing, d.edited = removing, true
	s.w.after(d.dice.between(0, 20*time.Second), other.lose)
	t := s.succeeds("remove a device", func() { other.listing = removed })
	s.step(clientcore.RemoveDevices{Task: t, Identity: &s.identity, Keys: []mail.DeviceKey{other.rule.Key}})
}

// removeLost removes all lost devices that the list has.
func (s *session) removeLost() {
	d, devices := s.device, new([]mail.ListedDevice)
	s.step(clientcore.ListDevices{Identity: &s.identity, Devices: devices, Task: s.succeeds("list the devices", func() {
		remove := clientcore.RemoveDevices{Identity: &s.identity, Task: s.succeeds("remove lost devices", func() {})}
		for _, other := range d.devices {
			if other.lost && other.among(*devices) {
				remove.Keys, other.listing, d.edited = append(remove.Keys, other.rule.Key), removing, true
			}
			reserved := mail.PlaceKey(other.rule.Number)
			if other.lost && slices.ContainsFunc(*devices, func(l mail.ListedDevice) bool { return l.Key == reserved }) {
				remove.Keys = append(remove.Keys, reserved)
			}
		}
		s.step(remove)
	})})
}

func (d *userDevice) among(devices []mail.ListedDevice) bool {
	return slices.ContainsFunc(devices, func(listed mail.ListedDevice) bool { return listed.Key == d.rule.Key })
}

func (s *session) listDevices() {
	d, before := s.device, map[*userDevice]listing{}
	for _, other := range d.devices {
		before[other] = other.listing
	}
	var devices []mail.ListedDevice
	s.step(clientcore.ListDevices{Identity: &s.identity, Devices: &devices, Task: s.succeeds("list the devices", func() {
		for _, other := range d.devices {
			found := other.among(devices)
			// A first reader may go on before its rule has a receipt.
			hidden := !found && before[other] == listed && other.listing == listed && other.added
			if d.disasters == 0 && (hidden || found && before[other] == removed) {
				s.w.fail(Durable, "%s was given the devices %v, which is wrong about %s", d.name, devices, other.name)
			}
		}
	})})
}

func (s *session) enrol() {
	wasListed := s.device.listing == listed
	s.step(clientcore.Enrol{Identity: &s.identity, Task: s.newTask("enrol", func(err error) { s.notePlace(err, wasListed) })})
}

func (s *session) flush(then func()) {
	wasListed := s.device.listing == listed
	s.step(clientcore.Confirm{Identity: &s.identity, Task: s.newTask("flush", func(err error) {
		if err == nil {
			then()
		} else {
			s.notePlace(err, wasListed)
		}
	})})
}

// waiting returns a function that finds a letter which must have been in the mailbox from now until it is called.
func (u *user) waiting() func() *userLetter {
	arrived := slices.DeleteFunc(slices.Clone(u.inbound), func(l *userLetter) bool { return !l.receipt })
	return func() *userLetter {
		for _, l := range arrived {
			if slices.ContainsFunc(u.devices, func(d *userDevice) bool { return d.owes(l) && !d.acked[l] }) {
				return l
			}
		}
		return nil
	}
}

func (s *session) listMailbox() {
	d, waiting, contents, more := s.device, s.device.waiting(), new(clientcore.Contents), new(bool)
	s.step(clientcore.List{Identity: &s.identity, Contents: contents, Task: s.succeeds("list the mailbox", func() {
		l := waiting()
		from := func(unread clientcore.Unread) bool { return unread.From == l.from.secret.Public() }
		if l != nil && !slices.ContainsFunc(contents.Unread, from) {
			s.w.fail(Durable, "%s was given a listing without %v", d.name, l)
		}
	})})
	s.step(clientcore.HasMore{Identity: &s.identity, More: more, Task: s.succeeds("ask for more", func() {
		if l := waiting(); l != nil && !*more {
			s.w.fail(Durable, "%s was told of no more mail, though %v waits", d.name, l)
		}
	})})
}

// discard drops a sender's mail. If the session dies first, acknowledgements may be on their way for a while.
func (s *session) discard(sender *user) {
	d := s.device
	if d.dropped[sender] == never {
		return
	}
	d.dropped[sender] = never
	which := func(unread *call.Unread) bool { return unread.Stream.Sender == sender.secret.Public() }
	s.onDeath = append(s.onDeath, func() { d.dropped[sender] = min(d.dropped[sender], s.w.now) })
	s.step(clientcore.Discard{Identity: &s.identity, Which: which, Task: s.succeeds("discard", func() {
		d.dropped[sender] = s.w.now
	})})
}

// changeRule blocks or allows a sender, or undoes that. It then checks that the mailbox says so.
func (s *session) changeRule(sender *user) {
	d, key := s.device, sender.secret.Public()
	if d.ruling {
		return
	}
	lot := d.dice.IntN(3)
	block, allow := lot == 0 && !d.blocked[sender], lot == 1
	if d.ruling = true; block {
		d.blocked[sender] = true
	}
	contents := new(clientcore.Contents)
	t := s.succeeds("change a rule", func() {
		s.step(clientcore.List{Identity: &s.identity, Contents: contents, Task: s.succeeds("list the rules", func() {
			wrong := slices.Contains(contents.Blocked, key) != block || slices.Contains(contents.Allowed, key) != allow
			if wrong && d.disasters == 0 {
				s.w.fail(Durable, "%s has the rules %+v, though it has just set them for %s", d.name, contents, sender.name)
			}
			if d.ruling, d.ruled, d.allowed[sender] = false, s.w.now, allow; !block {
				d.unblock(sender)
			}
		})})
	})
	if block || allow {
		s.step(clientcore.SetRule{Task: t, Identity: &s.identity, Rule: mail.Rule{Block: block, Sender: key}})
	} else {
		s.step(clientcore.DropRules{Task: t, Identity: &s.identity, Sender: key})
	}
}

func (u *user) unblock(sender *user) {
	if u.blocked[sender] {
		u.blocked[sender], u.dropped[sender] = false, max(u.dropped[sender], u.w.now)
	}
}

// askAllowed asks whether a letter in hand may be confirmed, and checks the answer unless a rule has just changed.
func (s *session) askAllowed() {
	d, began := s.device, s.w.now
	if len(s.reader.unacked) == 0 {
		return
	}
	unacked, allowed := pick(d.dice, s.reader.unacked), new(bool)
	sender, ack := unacked.letter.from.user, unacked.acks[0].(clientcore.Ack)
	t := s.succeeds("ask about a sender", func() {
		steady := !d.ruling && d.ruled+time.Second < began && d.disasters == 0 && !d.settling
		if steady && *allowed != d.allowed[sender] {
			s.w.fail(Durable, "%s was told wrongly whether %s is allowed: %v", d.name, sender.name, *allowed)
		}
	})
	s.step(clientcore.Allows{
		Task: t, Identity: &s.identity, Stream: ack.Stream, Number: ack.Position.Number, Allowed: allowed,
	})
}

// countMissed checks that a device is told of no loss that it has not had.
func (s *session) countMissed() {
	d, count := s.device, new(uint64)
	s.step(clientcore.CountMissed{Identity: &s.identity, Count: count, Task: s.newTask("count missed mail", func(err error) {
		alone := len(d.devices) == 1 && !d.restored && len(d.dropped) == 0
		if err == nil && *count > 0 && alone && d.disasters == 0 {
			s.w.fail(Durable, "%s was told that it had missed %d in all", d.name, *count)
		}
	})})
}

// look drains the mailbox as an onlooker on the same machine, as one who awaits a reply does.
func (s *session) look() {
	if slices.ContainsFunc(s.tasks, func(t *sessionTask) bool { return !t.over && t.what == "look on" }) {
		return
	}
	d, waiting, had := s.device, s.device.waiting(), map[*userLetter]bool{}
	onlooker := &clientcore.Identity{Secret: d.secret, Acking: clientcore.AsNobody, Recall: true}
	t := s.newTask("look on", func(err error) {
		s.step(clientcore.Close{Identity: onlooker})
		if l := waiting(); err == nil && l != nil && !had[l] {
			s.w.fail(Durable, "an onlooker's drain at %s was complete without %v", d.name, l)
		} else if err != nil && !errors.Is(err, clientcore.ErrIncomplete) {
			s.w.fail(Liveness, "an onlooker at %s could not read: %v", d.name, err)
		}
	})
	t.Owner.(*sessionTask).arrived = func(arrived clientcore.Arrived) {
		if had[d.letterIn(&arrived.Message)] = true; !t.Owner.(*sessionTask).over {
			s.step(clientcore.Next{Task: t})
		}
	}
	read := clientcore.Read{Task: t, Identity: onlooker, Drain: true, Salvage: d.dice.chance(0.5)}
	s.step(read, clientcore.Next{Task: t})
}

// recall checks that no stream is said to be acknowledged beyond what this device is done with.
func (s *session) recall() {
	d := s.device
	if len(s.reader.unacked) == 0 {
		return
	}
	unacked := pick(d.dice, s.reader.unacked)
	l, ack, acked := unacked.letter, unacked.acks[0].(clientcore.Ack), make([]call.Number, 1)
	t := s.newTask("recall", func(err error) {
		if err == nil && uint64(acked[0]) >= ack.Position.Number && d.owes(l) && !d.acked[l] {
			s.w.fail(Durable, "%s was told that %v is acknowledged", d.name, l)
		}
	})
	s.step(clientcore.Recall{Task: t, Identity: &s.identity, Streams: []mail.Stream{ack.Stream}, Acked: acked})
}

// findMembers checks that the members of another's section are those of a real key.
func (s *session) findMembers(of *user) {
	found := new(clientcore.Members)
	s.step(clientcore.Lookup{Address: of.address, Task: s.succeeds("look a section up", func() {
		s.step(clientcore.FindMembers{Address: of.address, Found: found, Task: s.succeeds("find members", func() {
			key := s.w.ledger.keys[found.Key.Ref.ID]
			if key == nil || !key.Prefix.Contains(of.address) || !slices.Equal(key.Roster, found.Census.Roster()) {
				s.w.fail(Genuine, "%s was given false members for %v", s.device.name, found.Key.Ref)
			}
		})})
	})})
}
