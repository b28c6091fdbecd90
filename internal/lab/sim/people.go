package sim

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// An App runs once, and keeps nothing. A person's devices have directories, and are killed, restored, copied and wiped as package client's
// may be. Their streams may then fork or move, so they are judged only by what their applications are told, as a user would judge them.

// people are all the persons of a run.
type people struct {
	w       *World
	all     []*person
	notes   []*note // that they have written
	patient bool    // they are promised no time
}

// person is an identity.
type person struct {
	w       *World
	name    string
	secret  *quorum.Secret
	address address.Address
	devices []*device
	inbound []*note
}

// note is one message of an application's.
type note struct {
	id       int
	from     *device
	to       *person
	size     int
	follows  []*note       // which must be read before it
	place    mail.Position // at which it was first read
	accepted bool
	receipt  bool
}

func (n *note) String() string {
	return fmt.Sprintf("note %d from %s to %s", n.id, n.from.name, n.to.name)
}

// device is one of a person's, through all its restarts.
type device struct {
	*person
	name   string
	device mail.Device
	life   *life
	dir    directory
	backup directory
	lead   time.Duration // of the clock by which it ranks its mail
	// forgetful says that it has been put back or wiped.
	forgetful bool
	// What any of its lives has read, has acknowledged, and has been told that a quorum knows that of.
	read, acked, flushed map[*note]bool
}

// directory is a client's records, with the notes that its application has acknowledged in them.
type directory struct {
	records map[string][]byte
	acked   map[*note]bool
	// closed stands for what a snapshot of the client's memory would have: the streams in which it writes no more.
	closed map[mail.Stream]bool
}

func (d directory) clone() directory {
	return directory{maps.Clone(d.records), maps.Clone(d.acked), maps.Clone(d.closed)}
}

func newDirectory() directory {
	return directory{map[string][]byte{}, map[*note]bool{}, map[mail.Stream]bool{}}
}

// life is one run of a device's client.
type life struct {
	*client
	*device
	identity clientcore.Identity
	dir      directory
	unsynced [][]clientcore.Record
	dead     bool
	streams  map[address.Address]*outflow
	flows    []*outflow
	had      map[*note]bool
	unacked  []*note          // in the order in which they came
	last     []clientcore.Ack // for each of those
	barred   map[*note]bool   // must not come
	perusal  *perusal
}

// outflow is a life's side of a stream.
type outflow struct {
	l        *life
	core     *clientcore.Stream
	queue    []*note // that have no receipt
	follows  []*note // for the next
	restored bool
	ended    error // why it was abandoned
}

func (ps *people) add(devices int) *person {
	p := &person{w: ps.w, name: fmt.Sprintf("p%d", len(ps.all)), secret: quorum.NewSecret(ps.w.dice.seed())}
	p.address = mail.AddressOf(p.secret.Public())
	ps.w.log.Info("sim: new person", "name", p.name, "address", p.address.Prefix(16), "devices", devices)
	for i := range devices {
		d := &device{
			person: p, name: fmt.Sprintf("%s.%d", p.name, i+1), dir: newDirectory(), backup: newDirectory(),
			read: map[*note]bool{}, acked: map[*note]bool{}, flushed: map[*note]bool{},
		}
		if devices > 1 {
			d.device = mail.Device{Number: uint8(i + 1), Of: uint8(devices)}
		}
		p.devices = append(p.devices, d)
		d.start(false)
	}
	ps.all = append(ps.all, p)
	return p
}

// start runs a client on the device's directory. One that is woken from a snapshot goes on in its old streams.
func (d *device) start(woken bool) {
	w := d.w
	l := &life{device: d, dir: d.dir, streams: map[address.Address]*outflow{}, had: map[*note]bool{}}
	l.identity = clientcore.Identity{Secret: d.secret, Resend: resendAfter, Device: d.device, Durable: true, Recall: true}
	config := clientcore.Config{Home: &l.identity, Seeds: []string{w.anyNode().Contact.API, w.anyNode().Contact.API, bootstrap}}
	for _, key := range slices.Sorted(maps.Keys(d.dir.records)) {
		config.Saved = append(config.Saved, clientcore.Record{Key: []byte(key), Value: d.dir.records[key]})
	}
	l.client = w.newClient(d.name, caller{w.fleet.clientHost(), w.fabric.newPlace()}, nil, config)
	l.keep, d.life = l.save, l
	for _, core := range must(l.machine.Restore(&l.identity, config.Saved)) {
		o := l.open(core)
		o.restored = !woken || d.dir.closed[core.Name()]
		d.dir.closed[core.Name()] = o.restored
		for _, signed := range core.Pending() {
			o.queue = append(o.queue, w.people.noteIn(&signed.Message))
		}
		o.follows = slices.Clone(o.queue)
	}
	if w.dice.chance(0.5) { // as the commands do, and not every program
		l.input(clientcore.Connect{Task: &clientcore.Task{Owner: unheard{}}})
	}
	l.queueTurn()
}

// unheard owns a task whose outcome does not matter.
type unheard struct{}

func (unheard) hear(clientcore.Result) {}

// save writes a turn's records, and syncs if the machine asks for that.
func (l *life) save(effects *clientcore.Effects) {
	if len(effects.Records) > 0 {
		l.unsynced = append(l.unsynced, effects.Records)
	}
	for _, sync := range effects.Syncs {
		l.w.after(l.w.setup.Sync, func() {
			l.sync(len(l.unsynced))
			l.input(sync)
		})
	}
}

func (l *life) sync(turns int) {
	for _, r := range slices.Concat(l.unsynced[:turns]...) {
		if l.dir.records[string(r.Key)] = r.Value; r.Value == nil {
			delete(l.dir.records, string(r.Key))
		}
	}
	l.unsynced = l.unsynced[turns:]
}

func (l *life) kill() {
	l.sync(l.w.dice.IntN(len(l.unsynced) + 1))
	l.dead, l.away, l.unsynced, l.keep = true, true, nil, func(*clientcore.Effects) {}
	for _, id := range slices.Sorted(maps.Keys(l.calls)) {
		l.calls[id].hangUp()
	}
}

// restart kills a device's client, and starts another from some directory.
func (d *device) restart(how string, from directory, woken bool) {
	d.w.note("client "+how, "device", d.name)
	d.life.kill()
	d.dir = from
	d.start(woken)
}

func (l *life) open(core *clientcore.Stream) *outflow {
	o := &outflow{l: l, core: core}
	core.Owner, l.streams[core.Name().Recipient], l.flows = o, o, append(l.flows, o)
	return o
}

func (ps *people) noteIn(m *mail.Message) *note { return ps.notes[binary.BigEndian.Uint32(m.Payload)] }

// write sends a note, as package client does.
func (l *life) write(to *person, size int) {
	w, o := l.w, l.streams[to.address]
	if l.busy { // the stream's tail may be about to change
		w.after(time.Millisecond, func() {
			if !l.dead {
				l.write(to, size)
			}
		})
		return
	}
	if last := o; last == nil || last.restored || last.core.Abandoned() {
		nonce := w.dice.seed()
		var before *clientcore.Stream
		if last != nil {
			before = last.core
		}
		name := mail.Stream{Sender: l.secret.Public(), Recipient: to.address}
		name.Nonce = mail.Dated([8]byte(nonce[:]), mail.EpochAt(w.Network, w.Now()))
		o = l.open(l.machine.OpenStream(&l.identity, name, before))
		unaccepted := func(n *note) bool { return n.from.person != l.person || !n.accepted }
		o.follows = slices.DeleteFunc(slices.Clone(to.inbound), unaccepted)
		if last != nil && !l.forgetful {
			o.follows = append(o.follows, last.follows...)
		}
	}
	// It follows whatever has a receipt.
	open := func(n *note) bool { return n.from.person != l.person || !n.receipt }
	o.follows = slices.Concat(o.follows, slices.DeleteFunc(slices.Clone(to.inbound), open))
	n := &note{id: len(w.people.notes), from: l.device, to: to, size: size, follows: o.follows}
	w.people.notes, to.inbound, o.queue, o.follows = append(w.people.notes, n), append(to.inbound, n),
		append(o.queue, n), []*note{n}
	salt := w.dice.Uint64()
	sign := func(name mail.Stream, after mail.Position) (signed clientcore.Signed) {
		signed.Message = mail.Message{Stream: name, After: after, Salt: salt, Payload: make([]byte, max(size, 4))}
		binary.BigEndian.PutUint32(signed.Message.Payload, uint32(n.id))
		signed.Position = signed.Message.Sign(w.Network, l.secret)
		w.log.Info("sim: signed", "note", n, "stream", fmt.Sprintf("#%x", name.Nonce[6:]), "number", signed.Position.Number)
		return signed
	}
	w.figures.Messages++
	o.core.NextRank(w.Now().Add(l.lead)) // ranks never fall
	l.machine.Step(w.Now(), clientcore.Submit{Stream: o.core, Signed: sign(o.core.Name(), o.core.Tail()), Rewrite: sign})
	w.after(0, l.queueTurn)
}

// hear takes a stream's results. Its queue follows the machine's, by the count of the messages that are left.
func (o *outflow) hear(result clientcore.Result) {
	w := o.l.w
	if o.l.dead {
		return
	}
	switch r := result.(type) {
	case clientcore.Accepted:
		for _, signed := range o.core.Pending() {
			if signed.Message.Stream == r.Attestation.Stream && signed.Position.Number <= r.Attestation.Position.Number {
				w.people.noteIn(&signed.Message).accepted = true
			}
		}
	case clientcore.Delivered:
		if o.core.Abandoned() {
			return // the result that follows does not say which
		}
		pending := o.core.Pending()
		for len(o.queue) > 0 && (len(pending) == 0 || o.queue[0] != w.people.noteIn(&pending[0].Message)) {
			w.log.Info("sim: receipt", "note", o.queue[0])
			o.queue[0].accepted, o.queue[0].receipt, o.queue = true, true, o.queue[1:]
			w.figures.Receipts++
		}
	case clientcore.Abandoned:
		if w.note("abandoned stream", "device", o.l.device.name, "notes", o.queue); !o.l.forgetful {
			w.fail(Durable, "%s gave up %v, though it was never an old copy: %v", o.l.device.name, o.queue, r.Reason)
		}
		o.queue, o.ended, o.l.dir.closed[o.core.Name()] = nil, r.Reason, true
	}
}

// perusal is one reading of a life's.
type perusal struct {
	l            *life
	task         clientcore.Task
	owed         []*note // that had receipts when it began
	acknowledges float64
	pace         time.Duration
	over, whole  bool
}

// peruse ends the life's present reading, and starts another.
func (l *life) peruse(drain bool, acknowledges float64, pace time.Duration) *perusal {
	if old := l.perusal; old != nil && !old.over {
		l.input(clientcore.Cancel{Task: &old.task})
	}
	r := &perusal{l: l, acknowledges: acknowledges, pace: pace}
	r.owed = slices.DeleteFunc(slices.Clone(l.inbound), func(n *note) bool { return !n.receipt })
	// A device among several needs its cursors even after a flush.
	if l.barred = maps.Clone(l.dir.acked); !l.device.device.Shared() {
		maps.Copy(l.barred, l.flushed)
	}
	r.task.Owner, l.perusal = r, r
	l.w.log.Info("sim: reading", "device", l.device.name, "drain", drain)
	l.input(clientcore.Read{Task: &r.task, Identity: &l.identity, Drain: drain}, clientcore.Next{Task: &r.task})
	return r
}

func (r *perusal) hear(result clientcore.Result) {
	l, w := r.l, r.l.w
	if l.dead {
		return
	}
	switch result := result.(type) {
	case clientcore.Arrived:
		l.take(&result, r.acknowledges)
		w.after(r.pace, func() {
			if l.perusal == r && !r.over {
				l.input(clientcore.Next{Task: &r.task})
			}
		})
	case clientcore.Finished:
		r.over, r.whole = true, result.Err == nil
		w.log.Info("sim: drained", "device", l.device.name, "error", result.Err)
		if i := slices.IndexFunc(r.owed, l.lacks); r.whole && i >= 0 {
			w.fail(Durable, "a drain of %s was complete without %v, which had a receipt", l.device.name, r.owed[i])
		}
	}
}

// lacks reports whether a note has neither come in this life, nor been acknowledged in any.
func (l *life) lacks(n *note) bool { return !l.had[n] && !l.acked[n] }

func (l *life) take(letter *clientcore.Arrived, acknowledges float64) {
	w, n, name := l.w, l.w.people.noteIn(&letter.Message), l.device.name
	w.log.Info("sim: read", "device", name, "note", n, "rank", letter.Message.Rank, "unchecked", letter.Unchecked, "missed", letter.Missed)
	switch i := slices.IndexFunc(n.follows, func(before *note) bool { return l.lacks(before) && (before.accepted || !before.from.forgetful) }); {
	case n.to != l.person:
		w.fail(Genuine, "%s read %v", name, n)
	case l.had[n], n.place.Number > 0 && n.place != letter.Position:
		w.fail(Durable, "%s read %v twice", name, n)
	case letter.Missed > 0 && !l.forgetful:
		w.fail(Durable, "%s was told with %v that it had missed %d", name, n, letter.Missed)
	case l.dir.acked[n], l.barred[n] && !letter.Unchecked:
		w.fail(Durable, "%s read %v again, which it had acknowledged", name, n)
	case i >= 0 && !letter.Unchecked:
		w.fail(Durable, "%s read %v before %v", name, n, n.follows[i])
	}
	l.had[n], l.read[n], n.place, l.unacked = true, true, letter.Position, append(l.unacked, n)
	w.figures.Reads++
	l.last = append(l.last, clientcore.Ack{Identity: &l.identity, Stream: letter.Message.Stream, Position: letter.Position})
	if w.dice.chance(acknowledges) {
		l.ack(len(l.unacked) - 1)
	}
}

// ack acknowledges one of the notes that have come, and so all before it from its sender.
func (l *life) ack(i int) {
	sender, ack := l.unacked[i].from.person, l.last[i]
	var covered []*note
	for ; i >= 0; i-- {
		if n := l.unacked[i]; n.from.person == sender {
			l.acked[n], covered = true, append(covered, n)
			l.unacked, l.last = slices.Delete(l.unacked, i, i+1), slices.Delete(l.last, i, i+1)
		}
	}
	l.w.log.Info("sim: acknowledged", "device", l.device.name, "notes", covered)
	l.input(ack)
	l.w.after(time.Millisecond, func() { // as Client.Ack does before it returns
		if !l.dead {
			l.sync(len(l.unsynced))
			for _, n := range covered {
				l.dir.acked[n] = true
			}
		}
	})
}

// flush has a quorum confirm the acknowledgements so far.
func (l *life) flush() *bool {
	acked, done := maps.Clone(l.dir.acked), new(bool)
	l.input(clientcore.Confirm{Identity: &l.identity, Task: &clientcore.Task{Owner: connecting(func(error) {
		if *done = true; !l.dead {
			l.w.log.Info("sim: flushed", "device", l.device.name)
			maps.Copy(l.flushed, acked)
		}
	})}})
	return done
}

// countMissed checks that the device is told of no loss that it has not had.
func (l *life) countMissed() {
	count := new(uint64)
	l.input(clientcore.CountMissed{Identity: &l.identity, Count: count, Task: &clientcore.Task{Owner: connecting(func(error) {
		if !l.dead && (*count > 0 && !l.forgetful || *count > uint64(len(l.acked))) {
			l.w.fail(Durable, "%s was told that it had missed %d in all", l.device.name, *count)
		}
	})}})
}

// live has people write, read, and suffer what their devices do, until some time.
func (ps *people) live(rate, mishaps float64, largest int, end time.Duration) {
	w := ps.w
	var next func()
	next = func() {
		if w.now > end {
			return
		}
		w.after(time.Duration(w.dice.ExpFloat64()/rate*float64(time.Second)), next)
		d := pick(w.dice, pick(w.dice, ps.all).devices)
		switch l, lot := d.life, w.dice.IntN(20); {
		case w.dice.chance(mishaps):
			d.suffer()
		case lot < 12:
			to, size := pick(w.dice, ps.all), w.dice.IntN(pick(w.dice, []int{100, 100, largest}))
			for range pick(w.dice, []int{1, 1, 1, 2, 6}) {
				l.write(to, size)
			}
			if w.dice.chance(0.002) {
				for range w.dice.IntN(1500) {
					l.write(to, 0)
				}
			}
		case lot < 16 && (l.perusal == nil || l.perusal.over || w.dice.chance(0.2)):
			l.peruse(w.dice.chance(0.6), pick(w.dice, []float64{0, 0.3, 1}), pick(w.dice, []time.Duration{0, 0, 300 * time.Millisecond}))
		case lot == 16 && len(l.unacked) > 0:
			l.ack(w.dice.IntN(len(l.unacked)))
		case lot == 17, lot == 18:
			l.flush()
		case lot == 19:
			l.countMissed()
		}
	}
	w.after(0, next)
}

func (d *device) suffer() {
	lot := d.w.dice.IntN(10)
	// The first is spared more often, since less can be demanded for the forgetful.
	if d.person != d.w.people.all[0] && lot >= 7 || lot >= 9 {
		d.forgetful = true
		switch d.w.dice.IntN(6) {
		case 4, 5:
			d.clone()
		case 0:
			d.restart("wiped", newDirectory(), false)
		case 1:
			d.restart("restored", d.backup.clone(), false)
		default:
			d.restart("woken from a snapshot", d.backup.clone(), true)
		}
	} else if lot >= 4 {
		d.w.log.Info("sim: backup", "device", d.name)
		d.backup = d.dir.clone()
	} else {
		d.restart("killed", d.dir, false)
	}
}

// clone has a second copy of a client run beside it for a moment, and both write to the same people.
func (d *device) clone() {
	w, first := d.w, d.life
	w.note("client cloned", "device", d.name)
	first.sync(len(first.unsynced))
	d.dir = d.dir.clone()
	d.start(true)
	lives := []*life{first, d.life}
	if r := first.perusal; r != nil && !r.over {
		first.input(clientcore.Cancel{Task: &r.task})
	}
	for _, o := range first.flows {
		to := w.people.all[slices.IndexFunc(w.people.all, func(p *person) bool {
			return p.address == o.core.Name().Recipient
		})]
		for range w.dice.IntN(5) {
			w.after(w.dice.between(0, 2*w.setup.Latency), func() {
				if l := pick(w.dice, lives); !l.dead {
					l.write(to, 0)
				}
			})
		}
	}
	w.after(w.dice.between(0, 5*time.Second), first.kill)
}

// settle demands, of a network that has healed, that all mail gets its receipt and is read, and that none
// comes back once it is flushed.
func (ps *people) settle() {
	var devices []*device
	for _, p := range ps.all {
		devices = append(devices, p.devices...)
	}
	// Mail may wait for room, which only reading makes.
	for _, d := range devices {
		d.life.peruse(false, 1, 0)
		for len(d.life.unacked) > 0 {
			d.life.ack(len(d.life.unacked) - 1)
		}
	}
	ps.demand(devices, func(d *device) string {
		if complaint := d.unreceipted(); complaint != "" {
			return complaint
		}
		if i := slices.IndexFunc(d.inbound, func(n *note) bool { return n.accepted && d.life.lacks(n) }); i >= 0 {
			return fmt.Sprintf("has not read %v, which was accepted: %v", d.inbound[i], d.life.perusal.task.Trouble())
		}
		return ""
	})
	flushes := map[*device]*bool{}
	ps.w.Run(time.Second)
	for _, d := range devices {
		flushes[d] = d.life.flush()
	}
	ps.demand(devices, func(d *device) string { return map[bool]string{false: "cannot flush"}[*flushes[d]] })
	for _, d := range devices {
		d.forgetful = true
		d.restart("wiped", newDirectory(), false)
		d.life.peruse(true, 1, 0)
	}
	ps.demand(devices, func(d *device) string {
		if r := d.life.perusal; !r.whole {
			return fmt.Sprintf("cannot drain: %v", r.task.Trouble())
		}
		return ""
	})
}

// unreceipted describes a device's first note without a receipt, if it has one.
func (d *device) unreceipted() string {
	for _, o := range d.life.flows {
		if len(o.queue) > 0 {
			return fmt.Sprintf("has no receipt for %v: %v, %v", o.queue[0], o.core.Refusal(), o.core.Trouble())
		}
	}
	return ""
}

// demand fails the run unless, within the deadline, no device has anything to complain of.
func (ps *people) demand(devices []*device, complaint func(*device) string) {
	w := ps.w
	content := func() bool { return !slices.ContainsFunc(devices, func(d *device) bool { return complaint(d) != "" }) }
	limit := Deadline + lull
	if ps.patient {
		limit = 2 * restLimit // a backlog goes only as fast as room, lines and cores allow
	}
	// The time runs only while the audit finds nothing wrong, and no operator is needed.
	for since := w.now; !w.failed() && !content() && w.now < max(since, w.healed,
		w.deadlines.calm)+limit; w.Run(500 * time.Millisecond) {
		w.operator.attend()
	}
	if !w.failed() && !content() {
		for _, d := range devices {
			if what := complaint(d); what != "" {
				w.fail(Timely, "%s %s", d.name, what)
			}
		}
	}
}
