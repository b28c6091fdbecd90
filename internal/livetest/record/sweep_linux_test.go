package record

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternet/lanternet/tools/audit/judge"
)

var (
	sweepSeeds = flag.Int("sweep", 1, "how many histories the sweep runs, from that of -seed on")
	sweepSteps = flag.Int("steps", 60, "how many steps each of the sweep's histories has")
	// This has devices' guesses refused and lifted. It is off because it builds the standard library again.
	sweepClocks = flag.Bool("clocks", false, "give each of the sweep's devices a clock that is out by up to 2 minutes")
)

// The kinds of program that a user can run.
const (
	goClient         = "go"
	typeScriptClient = "typescript"
	gatewayProgram   = "gateway"
)

var (
	kinds     = []string{goClient, typeScriptClient, gatewayProgram}
	userNames = []string{"alice", "bob", worker}
)

// mostDevices is how many a user has at once.
const mostDevices = 3

// TestSweep draws a history of three users from a seed, and plays it three times at once on two small sections, whose
// members fail meanwhile. The users swap programs between the plays, so every program meets every step.
// A seed fixes the steps, and not how they interleave with the programs' work.
func TestSweep(t *testing.T) {
	program, puppet := "", must(os.Executable())
	if *sweepClocks {
		dir := t.TempDir()
		program, puppet = buildWithOwnClock(dir), goWithOwnClock(dir, "puppet", ".", "test", "-c")
	}
	for i := range uint64(*sweepSeeds) {
		t.Run(fmt.Sprint(*seed+i), func(t *testing.T) {
			f := emptyFleet(t)
			f.program = cmp.Or(program, f.program)
			sweep(f, puppet, *seed+i, *sweepKeys)
		})
	}
}

func sweep(f *fleet, puppet string, seed uint64, keys bool) {
	typeScript()
	params := realParams()
	params.MinSeats, params.SplitSeats, params.MaxSeats = 4, 5, 8
	f.found(10, params)
	history := drawHistory(rand.New(rand.NewPCG(seed, 0)), *sweepSteps)
	playing, stop := context.WithCancel(f.Context())
	var plays sync.WaitGroup
	for shift := range kinds {
		play := func(f *fleet) { newCast(f, puppet, shift, keys).play(history) }
		plays.Go(func() { f.run(kinds[shift]+"-first", play) })
	}
	go func() { plays.Wait(); stop() }()
	defer plays.Wait()
	f.failMembers(playing, rand.New(rand.NewPCG(seed, 1)))
}

// failMembers has one member at a time fail, which excuses no delay.
func (f *fleet) failMembers(ctx context.Context, random *rand.Rand) {
	for pause(ctx, 2*time.Second) {
		members, _ := f.section(sides[random.IntN(2)])
		p, away := members[random.IntN(2)], time.Duration(random.IntN(2000))*time.Millisecond // The first is the leader.
		fault := []string{"killed", "paused", "put back"}[random.IntN(3)]
		f.say("node %d is %s, for %v", p.ID, fault, away)
		switch fault {
		case "paused":
			f.freeze(away, p)
		case "killed":
			f.kill(p)
			time.Sleep(away)
			f.start(p)
		case "put back":
			f.backUp(p)
			time.Sleep(away)
			f.kill(p)
			f.rollBack(p)
			f.start(p)
		}
		f.mustBeReady(p)
	}
}

// step is one thing that a user does or suffers. Each action takes the fields that it needs.
type step struct {
	action
	user, device, to int
	count, size      int           // of messages; size is also the room on a failing disk
	delay            time.Duration // before the step, which lets a fault strike the previous step's work
	hasty            bool          // it may strike a program that is still starting
	reading          string        // how the device reads after a restart
}

type action struct {
	name   string
	weight int
	do     func(*device, step)
}

var actions = []action{
	{"send", 14, (*device).sendTexts},
	{"send from each device in turn", 3, func(d *device, s step) { d.user.takeTurns(s) }},
	{"send a file", 4, (*device).sendFile},
	{"wait for receipts", 3, func(d *device, _ step) { d.demand(order{Do: finishSending}) }},
	{"kill", 4, func(d *device, s step) { d.kill(); d.start(s.reading) }},
	{"close", 2, func(d *device, s step) { d.close(); d.start(s.reading) }},
	{"fail writes", 3, (*device).failWrites},
	{"back up", 3, (*device).backUp},
	{"restore", 3, (*device).restore},
	{"add a device", 2, func(d *device, s step) { d.user.addDevice(s.reading) }},
	{"lose a device", 1, (*device).lose},
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func drawHistory(random *rand.Rand, length int) (history []step) {
	var lots []action
	for _, a := range actions {
		lots = append(lots, slices.Repeat([]action{a}, a.weight)...)
	}
	var s step
	for range length {
		if random.IntN(3) == 0 { // Otherwise the same device goes on, so that its faults meet its work.
			s.user, s.device = random.IntN(len(userNames)), random.IntN(6)
		}
		s.action, s.to = pick(random, lots...), (s.user+1+random.IntN(2))%len(userNames)
		s.count, s.size = pick(random, 1, 1, 2, 5, 20), random.IntN(pick(random, 100, 100, 5000, 60_000))
		s.delay = time.Duration(random.IntN(pick(random, 5, 50, 400))) * time.Millisecond
		s.reading = pick(random, following, following, draining, notReading)
		s.hasty = random.IntN(5) == 0
		history = append(history, s)
	}
	return history
}

// cast is the users of one play of a history.
type cast struct {
	*recorder
	puppet  string // the Go client's program
	keys    bool   // devices have their own
	users   []*user
	sent    sync.Map // of *sentMessage, by label
	arrived sync.Map // the IDs that were read
	lost    sync.Map // by actor
	ids     services // which demands one ID for each message

	unlocking sync.WaitGroup
}

// user is an identity, all of whose devices run one kind of program.
type user struct {
	*cast
	name, kind string
	devices    []*device // that are not lost
	made       int
}

func newCast(f *fleet, puppet string, shift int, keys bool) *cast {
	f.dir = filepath.Join(f.dir, kinds[shift]+"-first")
	f.check(os.MkdirAll(filepath.Join(f.dir, "net"), 0o700))
	f.copyDir(filepath.Join(f.dir, "..", "net", "network.json"), f.networkFile())
	c := &cast{recorder: &recorder{fleet: f}, puppet: puppet, keys: keys}
	c.ids.recorder = c.recorder
	for i, name := range userNames {
		c.name(name, fmt.Sprint(i%2))
		c.users = append(c.users, &user{cast: c, name: name, kind: kinds[(i+shift)%len(kinds)]})
	}
	return c
}

func (c *cast) devices() (all []*device) {
	for _, u := range c.users {
		all = append(all, u.devices...)
	}
	return all
}

func (c *cast) play(history []step) {
	defer func() {
		each(c.devices(), (*device).kill)
		c.judge(0)
	}()
	each(c.users, func(u *user) { u.addDevice(following) })
	for i, s := range history {
		time.Sleep(s.delay)
		devices := c.users[s.user].devices
		d := devices[s.device%len(devices)]
		c.log(event{Actor: "script", What: note, Detail: fmt.Sprintf("step %d: %s, %s", i, d.actor, s.name)})
		d.revive()
		if !s.hasty {
			d.awaitStart()
		}
		s.do(d, s)
	}
	c.finish()
}

// finish has every device end its sending, and then read all that it is owed.
func (c *cast) finish() {
	c.log(event{Actor: "script", What: note, Detail: "the history has ended"})
	each(c.devices(), func(d *device) { d.demand(order{Do: finishSending}) })
	c.unlocking.Wait()
	each(c.devices(), func(d *device) { d.close(); d.start(notReading); d.demand(order{Do: finishReading}) })
	until(deadline, func() bool { // A gateway does not say when it has given all.
		failed := judge.Judge(append(c.soFar(), c.deadJobs()...)).Failed
		return failed[judge.Kept]+failed[judge.NeverDropped] == 0
	})
	each(c.devices(), (*device).checkRecords)
	time.Sleep(time.Second) // in which a repeat would come
	for _, e := range c.deadJobs() {
		c.log(e)
	}
}

// takeTurns leaves about the time of a receipt between messages, so that some must follow another device's.
func (u *user) takeTurns(s step) {
	for i := range min(2+s.count, 8) {
		u.devices[i%len(u.devices)].post(userNames[s.to], s.size, false)
		time.Sleep(min(s.delay, 100*time.Millisecond))
	}
}

func (u *user) addDevice(reading string) {
	if len(u.devices) == mostDevices {
		return
	}
	u.made++
	d := newDevice(u)
	u.devices = append(u.devices, d)
	d.start(notReading)
	if !u.keyed() {
		answer := d.demand(order{Do: enrol})
		if further := u.made > 1; answer.Unlisted != further {
			u.wrong(d.actor, "its first reading was refused as unlisted: %v", answer.Unlisted)
		}
		d.key = answer.Key
	}
	u.log(event{Actor: d.actor, What: judge.Listed, Detail: d.key})
	d.read(reading)
	d.backUp(step{})
}
