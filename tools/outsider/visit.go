//go:build linux

package main

// A visit loads and records a network that runs elsewhere. It reaches the nodes through their API alone.

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternet/lanternet/tools/audit/judge"
)

var contactForm = regexp.MustCompile(`^([0-9a-f]{64})@([^,]+):\d+(?:,(https?://.+))?$`)

// parseContacts reads what `lanternet network contact` prints. Each node counts as running for the whole visit.
func parseContacts(text string) (nodes []*proc, err error) {
	for i, contact := range strings.Fields(text) {
		m := contactForm.FindStringSubmatch(contact)
		if m == nil {
			return nil, fmt.Errorf("contact %d is not KEY@HOST:PORT[,URL]: %q", i+1, contact)
		}
		p := &proc{i: i, key: H(unhex(m[1])), api: m[3]}
		if p.api == "" {
			p.api = "http://" + m[2] + ":7421"
		}
		p.life.Store(new(life))
		nodes = append(nodes, p)
	}
	if len(nodes) == 0 {
		return nil, fmt.Errorf("there are no contacts")
	}
	return nodes, nil
}

// visit sends mail until a first signal, and reads every mailbox at every node after a second.
func visit(networkFile, contactsFile, recordFile string) bool {
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	file := must(os.ReadFile(networkFile))
	loadNetwork(file)
	procs = must(parseContacts(string(must(os.ReadFile(contactsFile)))))
	*founders = len(procs) // A new client may start from any node.
	rng = rand.New(&lockedSource{Source: rand.NewPCG(*seed, 0)})
	for _, host := range hosts { // This machine has one address, where a run's namespace has many.
		host.Transport.(*http.Transport).DialContext = (&net.Dialer{Timeout: time.Second}).DialContext
	}

	openRecord(recordFile)
	defer closeRecord()
	noteNetwork()
	for _, p := range procs {
		p.note("listed")
	}
	note(Event{What: judge.Phase, Detail: "start"})
	say("seed %d; %d nodes", *seed, len(procs))
	var quit, quitReading atomic.Bool
	startChronicle()
	startClients(&quit, &quitReading)
	showProgressUntil(signals)

	quit.Store(true)
	sleep(0.5)
	settle()
	explain(4)
	stopping.Store(true)
	probeEveryNode()
	quitReading.Store(true)
	everyone := slices.Concat(readers, canaries)
	proveSections(everyone)
	say("the load has ended; a second signal starts the last reading")
	showProgressUntil(signals)

	note(Event{What: judge.Phase, Detail: "ending"})
	for _, kind := range []string{judge.Final, judge.Salvage} {
		for some := range slices.Chunk(everyone, 4) { // A node limits the memory for one address's calls.
			each(some, func(c *Client) { c.drain(kind, nil) })
		}
	}
	say("read every mailbox at every survivor;  %s", describe())
	note(Event{What: judge.Ended})
	return true
}

func showProgressUntil(signals <-chan os.Signal) {
	for {
		select {
		case <-signals:
			return
		case <-time.After(5 * time.Second):
			say("%d sent, %d without a receipt;  %s", offered.Load(), pending(time.Now()), describe())
		}
	}
}

// probeEveryNode records the nodes that have no place, or lack a copy, within -patience.
// annotate excuses those that were gone on purpose.
func probeEveryNode() {
	each(procs, func(p *proc) {
		var s struct{ Stage, Lacks string }
		ready := until(*patience, func() bool {
			s.Stage, s.Lacks = "silent", ""
			_ = call(p.api, "Status", obj{}, &s)
			return (s.Stage == "member" || s.Stage == "reserve") && s.Lacks == ""
		})
		e := outcome(comesBack, ready, fmt.Sprintf("%+v", s))
		e.Actor = p.api
		note(e)
	})
}

const comesBack = "every node comes back"
