package record

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
)

var sides = [2]address.Address{{0x00}, {0xff}}

func TestShippedClientsKeepThePromisesThroughKillsAndPauses(t *testing.T) {
	record(t, func(r *recorder) {
		third := r.third(0)
		r.fault("kill -9 a third of section 0, with its leader, for 10 s", func() { r.kill(third...); time.Sleep(10 * time.Second); r.start(third...) })
		third = r.third(1)
		r.fault("pause a third of section 1, with its leader, for 20 s", func() { r.freeze(20*time.Second, third...) })
		minority := r.minority(1)
		r.outage("kill -9 just under half of section 1 for 15 s", func() { r.kill(minority...); time.Sleep(15 * time.Second); r.start(minority...) })
		minority = r.minority(0)
		r.outage("pause just under half of section 0 for 40 s", func() { r.freeze(40*time.Second, minority...) })
		paused, killed := r.third(0)[:3], r.third(1)[:3]
		r.fault("pause 3 and kill 3 for 60 s, so that they are evicted", func() {
			r.kill(killed...)
			r.freeze(60*time.Second, paused...)
			r.start(killed...)
		})
		all := r.running()
		r.outage("kill -9 every node for 5 s", func() { r.kill(all...); time.Sleep(5 * time.Second); r.start(all...) })
		r.fault("restart the members of section 1 one at a time, as for an upgrade", func() {
			members, _ := r.section(sides[1])
			for _, p := range members {
				r.end(syscall.SIGINT, p)
				r.start(p)
				r.mustBeReady(p)
			}
		})
	})
}

func TestShippedClientsKeepThePromisesThroughOldAndEmptyDisks(t *testing.T) {
	record(t, func(r *recorder) {
		old := slices.Concat(r.third(0), r.third(1))
		r.fault("a third of each section comes back with a disk that is 15 s old", func() {
			r.backUp(old...)
			time.Sleep(15 * time.Second)
			r.kill(old...)
			r.rollBack(old...)
			r.start(old...)
		})
		empty := slices.Concat(r.third(0), r.third(1))
		r.fault("a third of each section comes back with an empty store", func() { r.kill(empty...); r.wipe(empty...); r.start(empty...) })
		r.fault("4 nodes join and 2 leave, so that the keys change", func() {
			r.mustBeReady(r.add(4)...)
			for side := range sides {
				members, _ := r.section(sides[side])
				r.end(syscall.SIGUSR1, slices.DeleteFunc(members, func(p *peer) bool { return slices.Contains(old, p) })[0])
			}
		})
		for _, half := range [][]*peer{old[:len(old)/2], old[len(old)/2:]} {
			r.fault("the same old disks come back, now several keys behind", func() { r.kill(half[1:]...); r.rollBack(half[1:]...); r.start(half[1:]...) })
		}
		anchor := r.peers[0]
		r.fault("the anchor comes back with an empty store", func() { r.kill(anchor); r.wipe(anchor); r.start(anchor) })
	})
}

func TestShippedClientsKeepThePromisesThroughLeavesMergesAndSplits(t *testing.T) {
	record(t, func(r *recorder) {
		members, _ := r.section(sides[1])
		r.fault("12 members of section 1 leave at once, and their disks are deleted", func() {
			r.end(syscall.SIGUSR1, members[:12]...)
			r.wipe(members[:12]...)
		})
		members, _ = r.section(sides[0])
		r.fault("20 nodes join, while a few members are killed and restarted", func() {
			r.add(20)
			for _, p := range members[:6] {
				r.kill(p)
				time.Sleep(time.Second)
				r.start(p)
			}
		})
		for range 2 {
			founders := slices.DeleteFunc(r.running()[1:], func(p *peer) bool { return p.ID >= 50 })
			founders = founders[:min(19, len(founders))]
			r.fault(fmt.Sprintf("%d founders leave and their disks are deleted, while as many nodes join", len(founders)), func() {
				r.signal(syscall.SIGUSR1, founders...)
				r.add(len(founders))
				r.end(syscall.SIGUSR1, founders...)
				r.wipe(founders...)
			})
		}
	})
}

// role is a client, with its name and the prefix of its address.
type role struct {
	name, under string
	run         func(name string)
}

func shipped(r *recorder) (senders, readers []role) {
	for _, side := range []string{"0", "1"} {
		senders = append(senders, role{"library" + side, side, r.librarySender}, role{"command" + side, side, r.commandSender}, role{"steady" + side, side, r.steadySender})
	}
	return append(senders, role{"gateway", "1", r.gatewaySender}, role{"passers", "*", func(string) { r.passingSenders() }}), []role{
		{"library-reader", "1", r.libraryReader}, {"command-reader", "0", r.commandReader}, {"webhook-reader", "0", r.webhookReader},
		{"draining-reader", "1", r.drainingReader}, {"absent0", "0", r.absentReader}, {"absent1", "1", r.absentReader},
	}
}

// record runs all the clients on 50 nodes in two sections, at about 15 messages a second, while a script has nodes fail.
func record(t *testing.T, script func(*recorder)) { recordWith(t, shipped, script) }

func recordWith(t *testing.T, cast func(*recorder) (senders, readers []role), script func(*recorder)) {
	long(t)
	recordOn(emptyFleet(t), cast, script)
}

func recordOn(f *fleet, cast func(*recorder) (senders, readers []role), script func(*recorder)) {
	recordIn(f.found(50, realParams()), cast, script)
}

func recordIn(f *fleet, cast func(*recorder) (senders, readers []role), script func(*recorder)) {
	r := &recorder{fleet: f}
	var stopSending, stopReading context.CancelFunc
	r.sending, stopSending = context.WithCancel(f.Context())
	r.reading, stopReading = context.WithCancel(f.Context())
	senders, readers := cast(r)
	for _, reader := range readers {
		r.recipients = append(r.recipients, r.name(reader.name, reader.under))
	}
	for _, reader := range readers {
		r.readers.Go(func() { reader.run(reader.name) })
	}
	for _, sender := range senders {
		r.senders.Go(func() { sender.run(r.name(sender.name, sender.under)) })
	}
	defer func() { // also if the script has failed
		stopSending()
		r.senders.Wait()
		time.Sleep(20 * time.Second) // for the readers that follow their mailboxes, which get no second chance
		stopReading()
		r.readers.Wait()
		for _, name := range r.recipients {
			if !strings.Contains(name, "draining") && !strings.Contains(name, "absent") {
				continue
			}
			if code := r.drain(name); code != 0 {
				r.wrong(name, "its last drain ended with %d", code)
			}
		}
		r.survey()
		r.judge(0)
	}()
	time.Sleep(5 * time.Second)
	script(r)
}

// third returns as many members of a section as it can spare, its leader first.
func (r *recorder) third(side int) []*peer {
	members, seats := r.section(sides[side])
	return members[:(seats-1)/3]
}

func (r *recorder) minority(side int) []*peer {
	members, seats := r.section(sides[side])
	return members[:(seats-1)/2]
}

func (f *fleet) freeze(d time.Duration, peers ...*peer) {
	f.signal(syscall.SIGSTOP, peers...)
	time.Sleep(d)
	f.signal(syscall.SIGCONT, peers...)
}

// fault carries out one that excuses no delay, and demands that every node is then ready again.
func (r *recorder) fault(what string, do func()) {
	r.Helper()
	r.say("%s", what)
	r.log(event{Actor: "script", What: note, Detail: what})
	do()
	healed := time.Now()
	r.mustBeReady(r.running()...)
	r.say("  all %d nodes were ready %.1f s after that; %s", len(r.running()), time.Since(healed).Seconds(), r.survey())
	time.Sleep(8 * time.Second)
}

// outage carries out a fault that costs a section its quorum. P4's 30 s begin when the processes have been started or woken.
func (r *recorder) outage(what string, do func()) {
	r.Helper()
	r.fault(what, func() {
		began := time.Now()
		do()
		r.log(event{Actor: "script", What: outage, Since: began})
	})
}

// survey notes every node's key, for P2, and describes the sections.
func (r *recorder) survey() string {
	var links, repeats uint64
	sections := map[chain.Ref]string{}
	for p, s := range r.statuses(r.running()...) {
		if len(s.Forks) > 0 || s.Counters.Rivals > 0 {
			r.wrong("survey", "P2: node %d reports a fork", p.ID)
		}
		for other := range sections {
			if other != s.Ref && other.Generation == s.Ref.Generation && other.Prefix.Overlaps(s.Ref.Prefix) {
				r.wrong("survey", "P2: nodes hold both %v and %v", other, s.Ref)
			}
		}
		sections[s.Ref] = fmt.Sprintf("%v/%d has %d+%d", s.Ref.Prefix, s.Ref.Generation, len(s.Census.Members), len(s.Census.Reserves))
		links, repeats = links+s.Counters.Links, repeats+s.Counters.RepeatedLinks
	}
	var parts []string
	for _, text := range sections {
		parts = append(parts, text)
	}
	slices.Sort(parts)
	return fmt.Sprintf("%s; %d of %d links between nodes were repeats", strings.Join(parts, ", "), repeats, links)
}
