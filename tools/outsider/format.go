//go:build linux

package main

// The formats that tools/audit/spec lacks: what a client signs, the network file, and the command lines.
// They were written from docs/protocol.md, docs/operating.md and --help alone.

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/lanternet/lanternet/tools/audit/spec"
)

// Short names for the types that are used most.
type (
	H       = spec.Hash
	Prefix  = spec.Prefix
	Ref     = spec.Ref
	Key     = spec.Key
	Stream  = spec.Stream
	Pos     = spec.Position
	Message = spec.Message
	dec     = spec.Decoder
)

func cat(p ...[]byte) []byte { return bytes.Join(p, nil) }
func unhex(s string) []byte  { b, _ := hex.DecodeString(s); return b }

func digest(purpose string, parts ...[]byte) H { return network.Digest(purpose, parts...) }
func position(m Message) Pos                   { return network.Position(m.Digested()) }
func stale(c *spec.Checkpoint) bool            { return c.Under != network.Revision }

func decode[T any](b []byte, read func(*dec) T) (T, error) {
	return spec.Decode(&network.Network, b, read)
}

type Node struct {
	key           H
	endpoint, api string
	addr          H
	expires       uint64
}
type Census struct{ members, reserves []Node }

func readNode(d *dec) Node {
	return Node{d.Hash(), string(d.Bytes(128)), string(d.Bytes(128)), d.Hash(), d.Time()}
}
func readCensus(d *dec) Census {
	return Census{spec.Many(d, 32, readNode), spec.Many(d, 1024, readNode)}
}
func (n Node) enc() []byte {
	return cat(n.key[:], spec.Text(n.endpoint), spec.Text(n.api), n.addr[:], spec.Uint(n.expires))
}
func (c Census) enc() []byte {
	return cat(spec.List(c.members, Node.enc), spec.List(c.reserves, Node.enc))
}
func (c Census) roster() (r []H) {
	for _, n := range c.members {
		r = append(r, n.key)
	}
	return
}

func (c *Client) sign(h H) []byte { return ed25519.Sign(c.secret, h[:]) }
func (c *Client) pass(node H, at time.Time) []byte {
	t := spec.Uint(uint64(at.UnixMilli()))
	return cat(c.key[:], t, c.sign(digest("pass", node[:], t)))
}
func salvageKey(url string) H { return digest("salvage", spec.Text(url)) }
func (c *Client) message(s Stream, after Pos, payload []byte) Message {
	m := Message{Stream: s, After: after, Payload: payload}
	m.Signature = c.sign(position(m).Hash)
	return m
}
func (c *Client) ack(s Stream, p Pos) spec.Ack {
	return spec.Ack{Stream: s, Position: p, Key: c.key, Signature: c.sign(network.AckDigest(s, p))}
}
func (c *Client) streamTo(to H) Stream { return newStream(c.key, to) }
func newStream(sender, recipient H) Stream {
	return Stream{Sender: sender, Recipient: recipient, Nonce: [8]byte(random(8))}
}

var network struct {
	spec.Network
	splitSeats int
	first      *Key
}

func loadNetwork(file []byte) {
	type contact struct{ Signer, Key, Endpoint, API, Address string }
	var f struct {
		Name      string
		Founded   time.Time
		Params    map[string]any
		Founders  []contact
		Revisions []struct {
			Number, Threshold uint64
			Expires, Retires  time.Time
			Anchors           []contact
			Offline           []string
			OfflineThreshold  uint64 `json:"offline_threshold"`
			LeastWire         uint64 `json:"least_wire"`
			Admission         string
			Register          bool
		}
	}
	check(json.Unmarshal(file, &f))
	var params []byte
	ms := map[string]uint64{}
	for _, n := range []string{"lifetime", "renewal", "grace", "skew", "silence", "batch"} {
		d := must(time.ParseDuration(f.Params[n].(string)))
		params, ms[n] = cat(params, spec.Uint(uint64(d))), uint64(d.Milliseconds())
	}
	for _, n := range []string{"min_seats", "max_seats", "split_seats"} {
		params = cat(params, spec.Uint(uint64(f.Params[n].(float64))))
	}
	var c Census
	for _, n := range f.Founders {
		c.members = append(c.members, Node{H(unhex(n.Key)), n.Endpoint, n.API, H(unhex(n.Address)), 0})
	}
	n, r := &network, f.Revisions[0]
	terms := cat(spec.Uint(r.Number), spec.Uint(uint64(r.Expires.UnixMilli())), spec.Uint(uint64(r.Retires.UnixMilli())), spec.Uint(uint64(len(r.Anchors))))
	n.Anchors = nil
	for _, a := range r.Anchors {
		n.Anchors, terms = append(n.Anchors, H(unhex(a.Signer))), cat(terms, unhex(a.Signer), unhex(a.Key), spec.Text(a.Endpoint), spec.Text(a.API))
	}
	var bound uint64
	if n.Register = r.Register; r.Register {
		bound = 1
	}
	terms = cat(terms, spec.Uint(r.Threshold+128*bound), spec.Uint(uint64(len(r.Offline))), unhex(strings.Join(r.Offline, "")), spec.Uint(r.OfflineThreshold), spec.Uint(r.LeastWire), spec.Text(string(unhex(r.Admission))))
	n.Lifetime, n.Grace, n.Skew, n.Threshold, n.MaxSeats = ms["lifetime"], ms["grace"], ms["skew"], int(r.Threshold), int(f.Params["max_seats"].(float64))
	n.MinSeats, n.splitSeats = int(f.Params["min_seats"].(float64)), int(f.Params["split_seats"].(float64))
	born := uint64(f.Founded.UnixMilli())
	network.ID = H{}
	network.ID = digest("network", spec.Text(f.Name), params, spec.Uint(born), c.enc(), terms)
	n.Revision, n.Founders = digest("revision", terms), c.roster()
	n.first = network.Named(Key{Birth: born, Roster: c.roster(), Census: digest("census", c.enc()), Register: bound})
}

// status is what the checker uses of the Status call.
type status struct {
	Stage               string
	Key, Census, Leader []byte
	Forks               [][]byte
}

// found makes every node's key and the network file, and has the founders take their seats.
func found() (file []byte) {
	run := func(args ...string) string {
		c := exec.Command(lanternet, args...)
		var complaint bytes.Buffer
		c.Dir, c.Stderr = work, &complaint
		out, err := c.Output()
		if err != nil {
			panic(fmt.Sprint(args[:2], ": ", err, ": ", &complaint))
		}
		return strings.TrimSpace(string(out))
	}
	contacts := make([]string, len(procs))
	each(procs, func(p *proc) {
		contacts[p.i] = run("network", "contact", "--dir", p.dir, "--endpoint", p.ip+":7420")
		p.key = H(unhex(contacts[p.i][:64]))
	})
	args := []string{"network", "init", "outsider", "--dir", procs[0].dir, "--endpoint", procs[0].ip + ":7420",
		"--slots", fmt.Sprint(*slots), "--dial-back", "2s",
		"--lifetime", lifetime.String(), "--renewal", min(*renewal, *lifetime/6).String(), "--batch", batch.String()}
	for _, p := range procs[1:*founders] {
		if args = append(args, "--founder", contacts[p.i]); p.i < anchors {
			args = append(args, "--anchor", run("network", "contact", "--anchor", "--dir", p.dir, "--endpoint", p.ip+":7420"))
		}
	}
	run(args...)
	file = must(os.ReadFile(filepath.Join(procs[0].dir, "network.json")))
	check(os.WriteFile(filepath.Join(work, "network.json"), file, 0o644))
	each(procs[1:*founders], func(p *proc) { run("network", "found", "network.json", "--dir", p.dir) })
	return file
}
func (p *proc) commandLine() []string {
	return []string{lanternet, "node", "--dir", p.dir, "--network", filepath.Join(work, "network.json"), "--endpoint", p.ip + ":7420", "--log-level", *logLevel}
}

// store is the part of a node's directory that an old or an empty disk changes. Its keys stay.
func (p *proc) store() string { return filepath.Join(p.dir, "store") }

// panicLine is in the log of a node that has outlived a panic.
const panicLine = "the protocol met a bug"

const readyURL = "http://127.0.0.1:7422/readyz"

func check(err error) {
	if err != nil {
		panic(err)
	}
}
func must[T any](v T, err error) T { check(err); return v }
