package siege

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/daemon/api/mux"
	"github.com/lanternet/lanternet/internal/daemon/api/remote"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Attack is one way to make nodes hold or do too much.
type Attack struct {
	Name, About string

	needsMail bool
	run       func(*attacker)
}

// Attacks lists them all.
func Attacks() []Attack {
	return []Attack{
		{"none", "nothing, which shows how far the figures move by themselves", false, func(*attacker) {}},
		{"held-reads", "one host keeps 800 Reads open on a mailbox of many streams, and takes nothing from them", true, (*attacker).heldReads},
		{"rereads", "one host reads that mailbox again and again, eight times at once", true, (*attacker).rereads},
		{"stalled-reads", "two hosts each keep 700 salvaging Reads open on a mailbox of large messages, and leave no room even for their first answers", false, (*attacker).stalledReads},
		{"false-acks", "one host acknowledges streams that never existed, 1,024 at a time", false, (*attacker).falseAcks},
		{"idle-reads", "five hosts each open 840 Reads of empty mailboxes at every member", false, (*attacker).idleReads},
		{"new-streams", "one host opens 150 streams a second", false, (*attacker).newStreams},
		{"connections", "five hosts open 15,000 connections, and say little on them", false, (*attacker).connections},
		{"large-requests", "five hosts send requests of 4 MiB that hold two million empty messages", false, (*attacker).largeRequests},
		{"slow-requests", "five hosts each send ten requests of nearly 4 MiB, and never finish them", false, (*attacker).slowRequests},
		{"questions", "five hosts ask for proofs, history and status as fast as they are answered", false, (*attacker).questions},
		{"mux-idle-reads", "idle-reads, on one multiplexed connection from each host to each member", false, multiplexed((*attacker).idleReads)},
		{"mux-false-acks", "false-acks, likewise", false, multiplexed((*attacker).falseAcks)},
		{"mux-questions", "questions, likewise", false, multiplexed((*attacker).questions)},
		{"mux-deaf", "five hosts each open 20 multiplexed connections with 100 salvaging Reads of large messages, and read nothing", false, (*attacker).deafConnections},
		{"mux-churn", "five hosts open calls and cancel them at once, among empty frames, as fast as they are read", false, (*attacker).churn},
		{"mux-large", "five hosts send frames of 4 MiB that hold two million empty messages, and others that they never finish", false, (*attacker).largeCalls},
		{"via-questions", "five hosts ask the first member those questions through every other member", false, (*attacker).forwardedQuestions},
		{"via-reads", "five hosts each have the first member forward 840 plain Reads of empty mailboxes to another", false, (*attacker).forwardedReads},
		{"strangers", "five hosts connect as nodes, under 100 keys, and send frames of 1,000 questions", false, (*attacker).strangers},
		{"large-frames", "five hosts connect as nodes, under 1,200 keys, and send frames of 8 MiB that hold two million empty proofs", false, (*attacker).largeFrames},
	}
}

// hosts is how many addresses an attacker uses when one is not enough.
const hosts = 5

var forever = context.Background()

func (a *attacker) count(err error) {
	a.tried.Add(1)
	if err == nil {
		a.served.Add(1)
	}
}

// caller is one of an attacker's hosts, at one member.
type caller struct {
	api.Remote
	member    chain.Contact
	host      int
	transport *http.Transport
}

// swarm has some hosts each keep so many copies of some work going at each of some members, with a pause after each.
func (a *attacker) swarm(members []chain.Contact, hosts, copies int, pause time.Duration, work func(caller) error) {
	var callers []caller
	for host := range hosts {
		transport, pool := transportAt(attackerGroup, host), &mux.Pool{Dial: dialerAt(attackerGroup, 1+host).DialContext}
		for _, member := range members {
			node := api.NewRemote(transport, member.API)
			if a.multiplexed {
				node = remote.New(pool, member.API)
			}
			callers = append(callers, caller{node, member, host, transport})
		}
	}
	for range copies {
		for _, c := range callers {
			go func() {
				for ; ; time.Sleep(pause) {
					a.tried.Add(1)
					if work(c) == nil {
						a.served.Add(1)
					}
				}
			}()
		}
		time.Sleep(time.Duration(len(callers)) * 50 * time.Microsecond) // or each would dial a connection of its own
	}
}

// subscribe opens a Read with a pass of its own, and gives each event to take until that returns false.
func (a *attacker) subscribe(c caller, holder *quorum.Secret, serial int64, take func(call.Event) bool) error {
	pass := mail.NewPass(a.network, holder, c.member.Key, time.Now().Add(time.Duration(serial%60_000)*time.Millisecond))
	for event, err := range c.Read(forever, call.Read{Pass: pass}) {
		if err != nil || !take(event) {
			return err
		}
	}
	return nil
}

func (a *attacker) heldReads() {
	owner, serial := attackerKey(0), new(atomic.Int64)
	a.swarm(a.targets, 1, 800, time.Second, func(c caller) error {
		return a.subscribe(c, owner, serial.Add(1), func(call.Event) bool {
			a.served.Add(1)
			select {}
		})
	})
}

func (a *attacker) rereads() {
	owner, serial := attackerKey(0), new(atomic.Int64)
	a.swarm(a.targets, 1, 8, 0, func(c caller) error {
		return a.subscribe(c, owner, serial.Add(1), func(event call.Event) bool {
			a.count(nil)
			_, more := event.(call.Mail)
			return more
		})
	})
}

// largeMailbox fills a mailbox with large messages, and returns a maker of passes for its salvage.
func (a *attacker) largeMailbox() func(member chain.Contact) mail.Pass {
	const messages = 16
	owner, serial := attackerKey(1), new(atomic.Int64)
	for i := range messages {
		m, _ := mail.NewMessage(a.network, owner, ownStream(a.network, owner, i), mail.Position{}, make([]byte, mail.MaxPayload))
		for _, err := range api.NewRemote(transportAt(attackerGroup, 0), a.targets[0].API).Send(forever, call.Send{Messages: []mail.Message{m}}) {
			a.count(err)
		}
	}
	return func(member chain.Contact) mail.Pass {
		at := time.Now().Add(time.Duration(serial.Add(1)%60_000) * time.Millisecond)
		return mail.NewPass(a.network, owner, mail.SalvageAt(a.network, member.API), at)
	}
}

// stalledReads has each call stuck on the short answer that comes first, so that its mail waits behind that.
func (a *attacker) stalledReads() {
	passFor := a.largeMailbox()
	var deaf [2]stalled // more would open so many streams that their connections were closed
	for host := range deaf {
		deaf[host].Transport = transportAt(attackerGroup, host)
		deaf[host].HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1}
	}
	pace := time.Tick(3 * time.Millisecond) // or most would be displaced before they had any mail
	a.swarm(a.targets, len(deaf), 700, time.Second, func(c caller) error {
		<-pace
		for _, err := range api.NewRemote(deaf[c.host], c.member.API).Read(forever, call.Read{Pass: passFor(c.member), Salvage: true}) {
			return err
		}
		return nil
	})
}

// stalled makes requests, and never reads what comes of one that is taken.
type stalled struct{ *http.Transport }

func (s stalled) RoundTrip(r *http.Request) (*http.Response, error) {
	if _, err := s.Transport.RoundTrip(r); err != nil {
		return nil, err
	}
	select {}
}

func (a *attacker) falseAcks() {
	owner, acks := attackerKey(1), make([]mail.Ack, 1024)
	for i := range acks {
		acks[i] = mail.NewAck(a.network, owner, ownStream(a.network, owner, i), mail.Position{Number: 1})
	}
	a.swarm(a.targets, 1, 16, 0, func(c caller) error { return c.Acknowledge(forever, acks) })
}

// idleReads gives each Read a mailbox of its own, since a node limits the readers of one.
func (a *attacker) idleReads() {
	const each = 840
	var holders []*quorum.Secret
	for i := range hosts * each {
		holders = append(holders, attackerKey(1+i))
	}
	serial := new(atomic.Int64)
	a.swarm(a.members, hosts, each, 5*time.Second, func(c caller) error {
		i := serial.Add(1)
		return a.subscribe(c, holders[int(i)%len(holders)], i, func(call.Event) bool {
			a.served.Add(1)
			return true
		})
	})
}

func (a *attacker) newStreams() {
	owner, transport := attackerKey(1), transportAt(attackerGroup, 0)
	var members []api.Remote
	for _, member := range a.targets {
		members = append(members, api.NewRemote(transport, member.API))
	}
	for i, ticks := 0, time.Tick(time.Second/150); ; i++ {
		<-ticks
		go func() { a.count(openStream(forever, a.network, members[i%len(members)], owner, i)) }()
	}
}

// connections gets each past the start of HTTP/2, after which a server waits for minutes.
func (a *attacker) connections() {
	const preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	a.swarm(a.targets, hosts, 15_000/hosts/len(a.targets), 5*time.Second, func(c caller) error {
		conn, err := dialerAt(attackerGroup, 1+c.host).Dial("tcp", strings.TrimPrefix(c.member.API, "http://"))
		if err != nil {
			return err
		}
		defer conn.Close()
		_, _ = io.WriteString(conn, preface) // if this fails, so does the reading
		if _, err := conn.Read(make([]byte, 1)); err != nil {
			return err
		}
		a.served.Add(1)
		_, err = io.Copy(io.Discard, conn)
		return errors.Join(err, io.EOF)
	})
}

func (a *attacker) largeRequests() {
	body := bytes.Repeat([]byte{0x0a, 0}, 2<<20) // each pair is an empty element of the first field
	a.swarm(a.targets, hosts, 3, 0, func(c caller) error { return c.post(bytes.NewReader(body)) })
}

func (a *attacker) slowRequests() {
	body := make([]byte, 4<<20-1)
	a.swarm(a.targets, hosts, 10, 0, func(c caller) error {
		never, _ := io.Pipe()
		return c.post(struct {
			io.Reader
			io.Closer
		}{io.MultiReader(bytes.NewReader(body), never), never})
	})
}

func (c caller) post(body io.Reader) error {
	response, err := (&http.Client{Transport: c.transport}).Post(c.member.API+api.Path+"Acknowledge", "application/proto", body)
	if err != nil {
		return err
	}
	return errors.Join(errors.New(response.Status), response.Body.Close()) // no such request is ever good
}

func (a *attacker) questions() {
	a.swarm(a.targets, hosts, 32, 0, func(c caller) error { return question(c.Remote) })
}

func question(node api.Remote) error {
	_, unproved := node.Prove(forever, call.Prove{Checkpoint: true})
	_, untold := node.History(forever, chain.Ref{})
	_, unknown := node.Status(forever)
	return errors.Join(unproved, untold, unknown)
}

func (a *attacker) forwardedQuestions() {
	a.multiplexed = true
	a.swarm(a.members[1:], hosts, 4, 0, func(c caller) error { return question(c.Via(a.network, address.Address{}, a.members[0].Key)) })
}

func (a *attacker) forwardedReads() {
	serial := new(atomic.Int64)
	a.swarm(a.targets, hosts, 840, time.Second, func(c caller) error {
		i := serial.Add(1)
		c.member = a.members[len(a.members)-1]
		c.Remote = c.Via(a.network, address.Address{}, c.member.Key)
		return a.subscribe(c, attackerKey(1+int(i)%4200), i, func(call.Event) bool {
			a.served.Add(1)
			return true
		})
	})
}

func (a *attacker) strangers() {
	a.frames(20, slices.Repeat([]peer.Message{&peer.Ask{Census: true}}, 1000))
}

func (a *attacker) largeFrames() {
	proposal := &peer.Propose{Proofs: make([]chain.Proof, peer.MaxItems)}
	a.frames(240, slices.Repeat([]peer.Message{proposal}, core.MaxFrame/len(peer.Encode(proposal))))
}

// frames has each host send one frame again and again, under so many keys.
func (a *attacker) frames(keys int, messages []peer.Message) {
	data := peer.Encode(messages...)
	frame := append(binary.BigEndian.AppendUint32(nil, uint32(len(data))), data...)
	a.swarm(a.targets, hosts, keys, time.Second, func(c caller) error {
		conn, err := a.dialAsNode(c)
		if err != nil {
			return err
		}
		defer conn.Close()
		go func() { _, _ = io.Copy(io.Discard, conn) }() // the answers are of no interest
		for err == nil {
			_, err = conn.Write(frame)
			a.count(err)
		}
		return err
	})
}

// dialAsNode makes a connection to a member under a new key. Package transport cannot be told which address to dial from.
func (a *attacker) dialAsNode(c caller) (*tls.Conn, error) {
	_, key, _ := ed25519.GenerateKey(nil) // never fails
	name := pkix.Name{CommonName: fmt.Sprintf("lanternet/%d/%v", wire.Version, a.network.ID)}
	self := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: name}
	certificate, err := x509.CreateCertificate(rand.Reader, self, self, key.Public(), key)
	if err != nil {
		return nil, err
	}
	return tls.DialWithDialer(dialerAt(attackerGroup, 1+c.host), "tcp", c.member.Endpoint, &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		NextProtos:   []string{"lanternet"}, InsecureSkipVerify: true,
	})
}
