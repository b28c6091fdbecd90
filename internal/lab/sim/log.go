package sim

import (
	"context"
	"fmt"
	"log/slog"
	"reflect"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
)

func (w *World) traceFrame(from, to *Node, data []byte) {
	if w.setup.Frames {
		messages, _ := peer.Decode(data)
		for _, m := range messages {
			to.log.Debug("sim: frame", "from", from, "says", describe(m))
		}
	}
}

// traceCall logs a client's request, or an event of the answer.
func (c *client) traceCall(verb string, node *Node, id call.ID, said any) {
	w := c.host.w
	if !w.setup.Frames {
		return
	}
	gist := ""
	switch m := said.(type) {
	case call.Send:
		first, last := &m.Messages[0], &m.Messages[len(m.Messages)-1]
		gist = fmt.Sprintf("#%x %d to %d", first.Stream.Nonce[6:], first.Number(), last.Number())
	case call.Waiting:
		gist = fmt.Sprintf("full %v busy %v", m.Full, m.Busy != nil)
	case call.Accepted:
		gist = fmt.Sprintf("%s kept %v", claimed(&m.Attestation), m.Attestation.Kept)
	case call.Delivered:
		gist = claimed(&m.Attestation)
	case call.Refused:
		gist = m.Reason.Error()
	}
	w.logger(c.name).Debug(verb, "node", node, "call", id, "says", fmt.Sprintf("%T %s", said, gist))
}

// describe gives the gist of a message.
func describe(message peer.Message) string {
	if message == nil {
		return "nonsense"
	}
	inside := func(cargo *peer.Cargo) string {
		m, _ := peer.DecodeAs[peer.Message](cargo.Body)
		return fmt.Sprintf("{%s}", describe(m))
	}
	gist := ""
	switch m := message.(type) {
	case *peer.Hello, *peer.Decline, *peer.AskVouch, *peer.AskAnchor, *peer.Compare:
		gist = fmt.Sprintf("%+v", reflect.ValueOf(m).Elem())
	case *peer.Ask:
		gist = fmt.Sprintf("%v knows %v tips %v checkpoint %v", m.Address.Prefix(8), m.Known.Heads, m.Known.Tips, m.Checkpoint)
	case *peer.Tell:
		p := &m.Proof
		gist = fmt.Sprintf("%v links %d trail %d checkpoint %v census %v widen %v", m.Key, len(p.Links), len(p.Trail), p.Checkpoint != nil, m.Census != nil, p.Widen)
	case *peer.Packet:
		gist = fmt.Sprintf("to %v attempt %d hops %d %s", m.To.Prefix(8), m.Attempt, m.Hops, inside(&m.Cargo))
	case *peer.Answer:
		gist = fmt.Sprintf("trail %d %s", len(m.Trail), inside(&m.Cargo))
	case *peer.Parcel:
		gist = fmt.Sprintf("#%x %d token %x messages %d", m.Stream.Nonce[6:], m.Number, uint16(m.Token), len(m.Messages))
	case *peer.Forward:
		if len(m.Messages) > 0 {
			gist = fmt.Sprintf("#%x %d", m.Messages[0].Stream.Nonce[6:], m.Messages[len(m.Messages)-1].Number())
		}
	case *peer.Deferred:
		gist = fmt.Sprintf("#%x %d delay %d", m.Stream.Nonce[6:], m.Number, m.Delay)
	case *peer.Greeting:
		gist = fmt.Sprintf("token %x after %d", uint16(m.Token), m.After)
	case *peer.Accepted:
		gist = claimed(&m.Attestation)
	case *peer.Certified:
		gist = fmt.Sprintf("token %x %s messages %d links %d", uint16(m.Token), claimed(&m.Attestation), len(m.Messages), len(m.Links))
	case *peer.Receipt:
		gist = fmt.Sprintf("token %x %s", uint16(m.Token), claimed(&m.Attestation))
	case *peer.Delivered:
		gist = fmt.Sprintf("%s links %d", claimed(&m.Receipt), len(m.Proof.Links))
	case *peer.Propose:
		gist = fmt.Sprintf("%v round %d", m.Key, m.Round)
		for _, item := range m.Items {
			gist += fmt.Sprintf(" #%x/%d/%d", item.Stream.Nonce[6:], item.Box, item.Position.Number)
		}
	case *peer.Prepare:
		gist = fmt.Sprintf("%v snapshot %x", m.Key, m.Snapshot.Root[:4])
	case *peer.Level:
		gist = fmt.Sprintf("%v stage %d root %x open %v", m.Key, m.Stage, m.Root[:4], m.Open)
	case *peer.Report:
		gist = fmt.Sprintf("%v state %x changes %d", m.Key, m.State.Root[:4], len(m.State.Changes))
	case *peer.Fetch:
		gist = fmt.Sprintf("nodes %d boxes %d", len(m.Nodes), len(m.Boxes))
	case *peer.Fetched:
		gist = fmt.Sprintf("nodes %d pieces %d", len(m.Nodes), len(m.Pieces))
	case *peer.Ballot:
		gist = fmt.Sprintf("%v %+v", m.Key, m.Message.Position)
	}
	return reflect.TypeOf(message).Elem().Name() + " " + gist
}

// logState says how each node stands, at the end of a run that failed.
func (w *World) logState() {
	violation := w.violation
	defer func() { w.violation = violation }()
	for _, n := range w.nodes {
		w.violation = nil
		if status, ok := n.Status(); ok {
			n.log.Info("sim: state", "stage", status.Stage, "key", status.Ref, "held", status.Held, "neighbours", status.Neighbours, "skew", n.skew)
		}
	}
}

func (w *World) logger(name string) *slog.Logger {
	if w.setup.Log == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(&logHandler{w: w, name: name})
}

// logHandler writes a line for each record, led by the simulated time and the speaker.
type logHandler struct {
	w     *World
	name  string
	attrs string
}

func (h *logHandler) Enabled(context.Context, slog.Level) bool { return true }
func (h *logHandler) WithGroup(string) slog.Handler            { return h }

func (h *logHandler) WithAttrs(attrs []slog.Attr) slog.Handler {
	next := *h
	for _, attr := range attrs {
		next.attrs += " " + attr.String()
	}
	return &next
}

func (h *logHandler) Handle(_ context.Context, r slog.Record) error {
	line := fmt.Sprintf("%9.4f %-11s %s%s", h.w.scheduler.speaking.now.Seconds(), h.name, r.Message, h.attrs)
	for attr := range r.Attrs {
		line += " " + attr.String()
	}
	_, err := fmt.Fprintln(h.w.setup.Log, line)
	return err
}

func claimed(a *mail.Attestation) string {
	return fmt.Sprintf("#%x %d under %v", a.Stream.Nonce[6:], a.Position.Number, a.Key)
}
