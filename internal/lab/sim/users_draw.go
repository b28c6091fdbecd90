package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
)

// mostDevices are made for one user, so that its list always has room.
const mostDevices = mail.MaxDevices - 2

// clientFault is trouble for one device.
type clientFault struct {
	name string
	most int // times in one run
	do   func(*userDevice)
}

// ClientFaults returns the names of the faults that only a run of users draws.
func ClientFaults() (names []string) {
	for _, f := range clientFaults() {
		names = append(names, f.name)
	}
	return append(names, disasterName)
}

func clientFaults() []clientFault {
	return []clientFault{
		{"client-kill", 20, func(d *userDevice) { d.restartAfter(d.dice.between(0, 3*time.Second)) }},
		{"client-close", 20, func(d *userDevice) { d.session.do(d.session.close) }},
		{"client-store-fails", 10, func(d *userDevice) { d.session.disk.failing = true }},
		{"client-restore", 10, (*userDevice).restoreSoon},
		{"client-lost", 3, (*userDevice).lose},
	}
}

// restoreSoon backs the device up, and a little later puts it back.
func (d *userDevice) restoreSoon() {
	d.backup = d.store.clone()
	d.w.after(d.dice.between(0, pick(d.dice, []time.Duration{time.Second, 15 * time.Second})), func() {
		if !d.settling {
			d.w.log.Info("sim: client put back", "device", d.name)
			d.restartAfter(0)
			d.store, d.restored = d.backup.clone(), true
		}
	})
}

// lose ends a device for good. Its user gets another.
func (d *userDevice) lose() {
	if d.lost || len(d.devices) >= mostDevices && len(d.present()) == 1 {
		return
	}
	d.w.log.Info("sim: client lost", "device", d.name)
	d.lost = true
	d.session.kill()
	if len(d.devices) < mostDevices && (len(d.present()) == 0 || !d.settling) {
		d.addDevice()
	}
}

const disasterName = "section-restore"

// disaster backs all of a user's section up, and a little later puts it back, unless its key has changed.
func (us *users) disaster() {
	w, at := us.w, pick(us.dice, us.all).address
	key := w.Section(at).Ref
	// Reserves go back too. Their counters would show the members' disks to be old, and those then wait for an operator.
	nodes := slices.DeleteFunc(w.Nodes(), func(n *Node) bool {
		status, _ := n.Status()
		return status.Ref != key
	})
	for _, n := range nodes {
		n.Backup()
	}
	w.after(us.dice.between(time.Second, 10*time.Second), func() {
		if w.Section(at).Ref != key || us.settling || us.ruined == never {
			return
		}
		w.note(disasterName, "section", key)
		us.disasters, us.ruined = us.disasters+1, never
		for _, u := range us.all {
			for sender := range u.blocked { // a block that was undone may be back
				u.blocked[sender] = true
			}
		}
		down := w.Kill(nodes...)
		for _, n := range nodes {
			n.RollBack()
			n.forgot = -1
		}
		w.after(us.dice.between(0, 3*time.Second), func() {
			down.Heal()
			us.ruined = w.now
		})
	})
}

// act has a device's application do something.
func (us *users) act(largest int) {
	d, other, dice := pick(us.dice, us.devices()), pick(us.dice, us.all), us.dice
	s := d.session
	rare := []func(){
		s.enrol, s.listDevices, s.listMailbox, s.countMissed, s.look, s.recall, s.askAllowed, s.findReceipt,
		func() { s.flush(func() {}) }, func() { s.findMembers(other) },
		func() { s.stamp(false) }, func() { s.stamp(dice.chance(0.5)) },
	}
	harmful := []func(){s.removeDevice, func() { s.discard(other) }, func() { s.changeRule(other) }}
	s.do(func() {
		switch lot := dice.IntN(40); {
		case lot < 14:
			for range pick(dice, []int{1, 1, 1, 2, 6}) {
				s.sender.write(other, 8+dice.IntN(100), dice.chance(0.2))
			}
		case lot < 16:
			s.sender.write(other, 8+dice.IntN(largest), true)
		case lot < 24 && (!s.reader.reading() || dice.chance(0.2)):
			pace := pick(dice, []time.Duration{0, 0, 300 * time.Millisecond})
			s.reader.read(dice.chance(0.6), pick(dice, []float64{0, 0.3, 1}), pace)
		case lot < 28 && len(s.reader.unacked) > 0:
			s.reader.ack(dice.IntN(len(s.reader.unacked)))
		case lot == 39 && d.user != us.all[0]: // less can be demanded afterwards
			pick(dice, harmful)()
		case lot >= 28:
			pick(dice, rare)()
		}
	})
}

// demand fails the run unless in time no device has anything to complain of. It may prod a device first.
// A slow line has time for as long as it brings mail.
func (us *users) demand(complaint func(*session) string) {
	w := us.w
	for end := w.now + 2*restLimit; !w.failed(); w.Run(time.Second) {
		w.operator.attend()
		content := true
		for _, d := range us.devices() {
			what := "does not run"
			if !d.session.dead {
				what = complaint(d.session)
			}
			if content = content && what == ""; what != "" && w.now > max(end, us.arrived+restLimit) {
				w.fail(Timely, "%s %s", d.name, what)
			}
		}
		if content {
			return
		}
	}
}

// settle demands, of a network that has healed, that every task ends, and that all saved mail ends and is read.
func (us *users) settle() {
	us.settling = true
	us.w.Run(20 * time.Second) // in which the last devices are lost
	for _, d := range us.devices() {
		d.session.disk.failing = false
	}
	us.demand((*session).unfinished)
	for _, u := range us.all {
		u.makeRoom()
	}
	us.demand((*session).unfinished)
	following := map[*session]bool{} // mail may wait for room, which only reading makes
	us.demand(func(s *session) string {
		if s.device.listing < removing && (!following[s] || !s.reader.reading() && s.unfinished() == "") {
			following[s] = true
			s.do(func() {
				for s.reader.read(false, 1, 0); len(s.reader.unacked) > 0; {
					s.reader.ack(len(s.reader.unacked) - 1)
				}
			})
		}
		return s.unsent()
	})
	for _, l := range us.letters {
		if l.saved && !l.receipt && l.given == nil && !l.from.lost && !l.from.restored {
			us.w.fail(Durable, "%v was saved, and never ended", l)
		}
	}
	for _, d := range us.devices() {
		d.session.do(func() { d.session.save(d.checkRecords) })
		d.session.do(func() { d.session.stamp(false) })
	}
	flushed := map[*session]bool{}
	for _, d := range us.devices() {
		d.session.do(func() { d.session.reader.read(true, 1, 0) })
	}
	us.w.Run(time.Second)
	us.demand(func(s *session) string {
		r := &s.reader
		switch {
		case flushed[s] || s.device.listing >= removing:
			return ""
		case r.reading() || s.unfinished() != "":
		case r.drained:
			s.do(func() { s.flush(func() { flushed[s] = true }) })
		default:
			s.do(func() { r.read(true, 1, 0) })
		}
		return fmt.Sprintf("cannot drain and flush: %v, %v %s", r.failure, r.task.Trouble(), s.unfinished())
	})
}

// makeRoom does what the manual tells a user whose mailbox is full. It undoes every block that may stand, removes the
// devices that are lost, and discards the files that their senders have abandoned.
func (u *user) makeRoom() {
	s := u.present()[0].session
	s.do(func() {
		for _, sender := range u.all {
			if u.blocked[sender] || u.disasters > 0 {
				t := s.succeeds("drop rules", func() { u.unblock(sender) })
				s.step(clientcore.DropRules{Task: t, Identity: &s.identity, Sender: sender.secret.Public()})
			}
			abandoned := func(l *userLetter) bool {
				return l.from.user == sender && l.parts() > 1 && !l.receipt && (l.from.lost || l.from.restored || l.given != nil)
			}
			if u.w.setup.MailboxBytes > 0 && slices.ContainsFunc(u.inbound, abandoned) {
				s.discard(sender)
			}
		}
		s.removeLost()
	})
}

// unfinished names a task that has not ended, other than the reading.
func (s *session) unfinished() string {
	for _, t := range s.tasks {
		if !t.over && &t.Task != s.reader.task {
			return fmt.Sprintf("cannot %s: %v", t.what, t.Trouble())
		}
	}
	if len(s.jobs) > 0 {
		return "is busy"
	}
	return ""
}

func (s *session) unsent() string {
	l := s.sender.pending()
	if l == nil {
		return ""
	}
	stream := s.sender.latest[l.to.address].core
	return fmt.Sprintf("has no receipt for %v: %v, %v", l, stream.Refusal(), stream.Trouble())
}

// usersWithin is like randomWithin. Of four seeds one has a siege, and one puts whole sections back and has no other
// fault of nodes. One of sixteen has a section of the real size.
func usersWithin(seed uint64, draw Draw, allowance int) (Result, int) {
	d := newDice(seed, 7)
	p := &plan{Setup: drawSetup(d), span: d.between(30*time.Second, 90*time.Second)}
	p.Seed, p.Options, p.Resend = seed, draw.Options, true
	p.resize(Small())
	p.Sections, p.MailboxBytes = drawTree(d, p.Params, d.IntN(3)), pick(d, []int64{0, 0, 0, 4 << 20})
	drawn := func(name string, odds float64) bool {
		return d.chance(odds) && draw.Only == nil || slices.Contains(draw.Only, name)
	}
	if seed%16 == 2 {
		p.resize(Full())
		p.Sections, p.span = drawTree(d, p.Params, 0), p.span/2
	}
	if drawn(siegeName, [4]float64{2: 1}[seed%4]) {
		p.siege = drawTricks(d, draw.Only)
	}
	disastrous, share := drawn(disasterName, [4]float64{3: 1}[seed%4]), pick(d, []float64{0.1, 0.2, 0.4})
	disastrous = disastrous && !draw.Devices
	for i, f := range slices.Concat(attacks(), faults()) {
		if i < len(attacks()) {
			f.weight /= 3
		}
		if i < len(attacks()) && p.siege != nil {
			continue
		}
		if drawn(f.name, share*f.weight) && !disastrous && f.name != "equivocating-sender" {
			p.mix = append(p.mix, f)
		}
	}
	w := New(p.Setup)
	w.assumptions.allowance = allowance
	us, description := &users{w: w, dice: newDice(seed, 8)}, p.String()
	times := func(most int, do func()) {
		for range 1 + d.IntN(most) {
			w.at(d.between(0, p.span-time.Second), do)
		}
	}
	for _, f := range p.mix {
		times(f.most, func() { f.do(&w.mixer, p.span-w.now) })
	}
	for _, f := range clientFaults() {
		if drawn(f.name, 0.6) && !draw.Devices {
			description += ", " + f.name
			times(f.most, func() {
				device := pick(us.dice, us.devices())
				w.note(f.name, "device", device.name)
				f.do(device)
			})
		}
	}
	if p.siege != nil {
		description += fmt.Sprintf(", and %s a siege by %v", w.enemy.planSiege(d, p.siege, p.span), p.siege)
	}
	if disastrous {
		description += ", " + disasterName
		times(3, us.disaster)
	}
	w.log.Info("sim: " + description)
	settle, keys := us.settle, &keyLogCopies{w: w, dice: newDice(seed, 12)}
	if draw.Jobs {
		settle = us.hire(pick(d, []float64{1, 3}), p.span, draw.Deathless).settle
	} else if draw.Devices {
		settle = us.found(pick(d, []float64{1, 3}), p.span, func() {
			if len(p.mix) > 0 && w.now < p.span {
				pick(us.dice, p.mix).do(&w.mixer, p.span-w.now)
			}
		}).settle
	} else {
		us.live(2+d.IntN(3), pick(d, []float64{3, 6, 12}), pick(d, []int{100_000, 400_000, 2 << 20}), p.span)
	}
	if seed%4 == 1 && !disastrous && !draw.Jobs && !draw.Devices {
		keys.start(p.span)
	}
	w.Run(p.span)
	if w.Heal(); !w.failed() {
		settle()
		keys.settle()
	}
	result := w.finish()
	result.Mix, result.RealSize = description, p.Params.MinSeats == Full().MinSeats
	return result, allowance - w.assumptions.allowance
}

// live makes so many users, whose applications act about rate times a second until some time.
func (us *users) live(count int, rate float64, largest int, end time.Duration) {
	if largest < 1<<20 { // or a mailbox could take such a line an hour
		us.slowLines = 0.3
	}
	for range count {
		us.add()
	}
	for _, u := range us.all {
		devices := pick(us.dice, []int{1, 1, 2, 3})
		if devices > 1 && us.dice.chance(0.4) {
			u.numbered = devices
		}
		for range devices {
			if s := u.addDevice().session; us.dice.chance(0.7) {
				s.do(s.enrol)
			}
		}
	}
	for at := time.Duration(0); at < end; at += time.Duration(us.dice.ExpFloat64() / rate * float64(time.Second)) {
		us.w.at(at, func() { us.act(largest) })
	}
}
