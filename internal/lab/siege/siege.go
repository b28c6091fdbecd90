// Package siege measures what clients and strangers can do to one section of real node processes.
//
// Honest clients send at a steady rate, first in peace and then under an attack.
// Every client and every attacking host has a loopback address of its own, so the
// nodes take them for different machines. The attacker is a process of its own,
// so that its garbage does not show in the honest clients' times. It needs Linux.
package siege

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/lab/process"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/internal/localnet"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// MostBytes is the memory that a node is to stay under.
	MostBytes = 150 << 20

	honestClients = 8
	honestEvery   = 20 * time.Millisecond // between messages, of all the clients together
	visitEvery    = 200 * time.Millisecond
	// patience is how long a message waits for its receipt, and the section for its members to start.
	patience  = 30 * time.Second
	firstPort = 12000
)

// Options describe one siege.
type Options struct {
	Attack  string
	Members int
	// Everyone has the attack made on every member. Otherwise most go for the first, which honest clients prefer.
	Everyone bool
	// Span is the length of the peace, and of the attack.
	Span time.Duration
	// Streams is how many the attacker has written to itself beforehand, if it needs any.
	Streams int
	// RTT delays what the members send each other. Clients and attackers are next door to them all.
	RTT workload.RoundTrips
}

// Figures are what honest clients saw in one stretch of time.
type Figures struct {
	Median, P99 time.Duration // from when a message was due to be sent until its receipt was verified
	Sent, Lost  int           // lost messages had no receipt in time, and count in the times as well
	// Visits are new hosts that each hand one message to the first member, and do not try again.
	Visits, TurnedAway int
	CPU                float64 // of all the nodes, in cores
	PeakBytes          int64   // of the largest node, since it started
}

// Result is how a siege went.
type Result struct {
	Peace, Attack Figures
	Tried, Served int64 // of the attacker's calls, connections or frames
}

// Held reports whether honest clients were served, at most twice as slowly, by nodes that kept within MostBytes.
func (r *Result) Held() bool {
	served := r.Attack.Lost+r.Attack.TurnedAway == 0
	return served && r.Attack.P99 <= 2*r.Peace.P99 && r.Attack.PeakBytes < MostBytes
}

// section is the running nodes, and their honest clients.
type section struct {
	network   *chain.Network
	members   []chain.Contact
	processes []*process.Process
	clients   []*client.Client
	visitors  int
}

// Run forms a section, lays siege to it, and takes it down again.
func Run(ctx context.Context, options Options) (result Result, err error) {
	i := slices.IndexFunc(Attacks(), func(a Attack) bool { return a.Name == options.Attack })
	if i < 0 {
		return result, fmt.Errorf("there is no attack %q", options.Attack)
	}
	dir, err := os.MkdirTemp("", "lanternet-siege")
	if err != nil {
		return result, err
	}
	s := new(section)
	defer func() { err = errors.Join(err, s.stop(), os.RemoveAll(dir)) }()
	if err := s.start(ctx, dir, options.Members, options.RTT); err != nil {
		return result, err
	}
	if Attacks()[i].needsMail {
		if err := s.fill(ctx, options.Streams); err != nil {
			return result, err
		}
	}
	if err := s.connect(ctx); err != nil {
		return result, err
	}
	result.Peace = s.measure(ctx, options.Span)
	stop, err := launch(orders{options.Attack, s.network.File(), s.members, options.Everyone})
	if err != nil {
		return result, err
	}
	result.Attack = s.measure(ctx, options.Span)
	result.Tried, result.Served, err = stop()
	return result, errors.Join(err, ctx.Err())
}

func (s *section) start(ctx context.Context, dir string, members int, rtt workload.RoundTrips) error {
	config := genesis.Config{Name: "siege", Params: chain.DefaultParams(), Scheme: quorum.Ed25519(), Now: time.Now()}
	machine := localnet.Loopback()
	for i := range members {
		config.Nodes = append(config.Nodes, genesis.Node{
			Secret: quorum.GenerateSecret(), Address: address.Address{byte(i * 256 / members)}, Anchor: i == 0,
			Endpoint: fmt.Sprint(machine, ":", firstPort+2*i), API: fmt.Sprint("http://", machine, ":", firstPort+2*i+1),
		})
	}
	formed, err := genesis.New(config)
	if err != nil {
		return err
	}
	s.network = formed.Network
	for _, member := range formed.Sections[0].Census.Members {
		s.members = append(s.members, member.Contact)
	}
	for i, n := range config.Nodes {
		home := node.Dir(filepath.Join(dir, fmt.Sprint(i)))
		if err := home.Seed(s.network, n.Secret, func(store kv.Store) error { return core.Settle(s.network, store, formed.Settled(i)) }); err != nil {
			return err
		}
		spec := process.Spec{
			Dir: home, Secret: n.Secret.Seed(), Network: s.network.File(), RTT: rtt,
			Endpoint: n.Endpoint, ListenPeers: n.Endpoint, API: n.API, ListenAPI: n.API[len("http://"):],
		}
		if n.Anchor {
			spec.Anchor = new(formed.Anchor(n.Secret.Public()).Seed())
		}
		p, err := process.Start(spec)
		if err != nil {
			return err
		}
		s.processes = append(s.processes, p)
	}
	return s.awaitReady(ctx)
}

func (s *section) awaitReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for waiting := s.processes; len(waiting) > 0; {
		status, err := waiting[0].Status(ctx)
		switch {
		case err != nil:
			return fmt.Errorf("a node is not ready: %w", err)
		case status.Stage.Ready():
			waiting = waiting[1:]
		default:
			time.Sleep(100 * time.Millisecond)
		}
	}
	return nil
}

func (s *section) stop() (err error) {
	for _, c := range s.clients {
		err = errors.Join(err, c.Close())
	}
	for _, p := range s.processes {
		err = errors.Join(err, p.Kill())
	}
	return err
}

// dialerAt returns a dialer whose connections come from one of the loopback addresses of a group.
func dialerAt(group byte, host int) *net.Dialer {
	return &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, group, byte(host>>8), byte(host))}, Timeout: patience, KeepAlive: -1}
}

// The groups of addresses.
const (
	honestGroup = 251 + iota
	visitorGroup
	attackerGroup
)

func transportAt(group byte, host int) *http.Transport {
	transport := api.NewTransport().Plain
	transport.DialContext = dialerAt(group, 1+host).DialContext
	return transport
}

// openStream hands a member the first message of a new stream from an identity to itself, and returns nil once it is delivered.
func openStream(ctx context.Context, n *chain.Network, member api.Remote, owner *quorum.Secret, number int) error {
	m, _ := mail.NewMessage(n, owner, ownStream(n, owner, number), mail.Position{}, []byte{1})
	for event, err := range member.Send(ctx, call.Send{Messages: []mail.Message{m}}) {
		if _, delivered := event.(call.Delivered); delivered || err != nil {
			return err
		}
	}
	return errors.New("the call ended without a receipt")
}

func ownStream(n *chain.Network, owner *quorum.Secret, number int) mail.Stream {
	nonce := [8]byte{byte(number), byte(number >> 8), byte(number >> 16), byte(number >> 24)}
	return mail.Stream{Sender: owner.Public(), Recipient: mail.AddressOf(owner.Public()), Nonce: nonce}
}

// fill writes the attacker's mail from the nodes' own machine. Its own host could do as much, but would take minutes.
func (s *section) fill(ctx context.Context, streams int) error {
	const atOnce, settle = 128, 10 * time.Second
	transport, owner := api.NewTransport(), attackerKey(0)
	defer transport.CloseIdleConnections()
	member := api.NewRemote(transport, s.members[0].API)
	var next atomic.Int64
	var group sync.WaitGroup
	for range atOnce {
		group.Go(func() {
			for i := int(next.Add(1)); i <= streams; i = int(next.Add(1)) {
				for openStream(ctx, s.network, member, owner, i) != nil && ctx.Err() == nil {
					time.Sleep(50 * time.Millisecond)
				}
			}
		})
	}
	group.Wait()
	time.Sleep(settle)
	return ctx.Err()
}

// connect opens the honest clients, and lets them find their way before anything is measured.
func (s *section) connect(ctx context.Context) error {
	for i := range honestClients {
		c, err := client.Open(client.Config{Network: s.network, Raw: true, Transport: &client.Transport{DialContext: dialerAt(honestGroup, 1+i).DialContext}})
		if err != nil {
			return err
		}
		s.clients = append(s.clients, c)
	}
	if warmUp := s.measure(ctx, 2*time.Second); warmUp.Lost > 0 {
		return errors.New("the section does not deliver even in peace")
	}
	return nil
}

func (s *section) usage() (cpu time.Duration, peak int64) {
	for _, p := range s.processes {
		usage := p.Usage()
		cpu, peak = cpu+usage.CPU, max(peak, usage.PeakBytes)
	}
	return cpu, peak
}

// measure has the honest clients send for a while, whether or not their earlier messages have had receipts.
func (s *section) measure(ctx context.Context, span time.Duration) (f Figures) {
	times := make([]time.Duration, span/honestEvery)
	var lost, turnedAway atomic.Int64
	var group sync.WaitGroup
	start := time.Now()
	before, _ := s.usage()
	for i := 0; i < len(times) && ctx.Err() == nil; i++ {
		due := start.Add(time.Duration(i) * honestEvery)
		time.Sleep(time.Until(due))
		group.Go(func() {
			if s.send(ctx, i) != nil {
				lost.Add(1)
			}
			times[i] = time.Since(due)
		})
		if i%int(visitEvery/honestEvery) == 0 {
			s.visitors, f.Visits = s.visitors+1, f.Visits+1
			host := s.visitors
			group.Go(func() {
				if s.visit(ctx, host) != nil {
					turnedAway.Add(1)
				}
			})
		}
	}
	after, _ := s.usage()
	group.Wait()
	slices.Sort(times)
	f.Median, f.P99, f.Sent = times[len(times)/2], times[len(times)*99/100], len(times)
	f.Lost, f.TurnedAway, f.CPU = int(lost.Load()), int(turnedAway.Load()), float64(after-before)/float64(span)
	_, f.PeakBytes = s.usage()
	return f
}

func (s *section) send(ctx context.Context, turn int) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	sending, err := s.clients[turn%honestClients].Send(ctx, s.clients[(turn+1)%honestClients].Identity(), make([]byte, 200))
	if err == nil {
		_, err = sending.Delivered(ctx)
	}
	return err
}

func (s *section) visit(ctx context.Context, host int) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	transport := transportAt(visitorGroup, host)
	defer transport.CloseIdleConnections()
	return openStream(ctx, s.network, api.NewRemote(transport, s.members[0].API), quorum.GenerateSecret(), 0)
}
