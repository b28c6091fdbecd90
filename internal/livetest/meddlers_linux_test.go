package livetest

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/api/pb"
	"github.com/lanternet/lanternet/quorum"
)

// meddle returns the client's end of a multiplexed connection on which change may alter each frame of the node's.
func meddle(node net.Conn, change func(*pb.NodeFrame)) net.Conn {
	near, far := net.Pipe()
	go func() { _, _ = io.Copy(node, far); _ = node.Close() }()
	go func() {
		defer far.Close()
		in := bufio.NewReader(node)
		for line := ""; line != "\r\n"; {
			var err error
			if line, err = in.ReadString('\n'); err != nil {
				return
			}
			_, _ = io.WriteString(far, line)
		}
		for size := uint32(0); binary.Read(in, binary.BigEndian, &size) == nil; {
			data, frame := make([]byte, size), new(pb.NodeFrame)
			if _, err := io.ReadFull(in, data); err != nil || proto.Unmarshal(data, frame) != nil {
				return
			}
			if change != nil {
				change(frame)
			}
			data, _ = proto.Marshal(frame)
			_, _ = far.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(data))), data...))
		}
	}()
	return near
}

// meddler returns the URL of a forwarder that is an honest node's but for change, and that takes no calls while it is down.
func (l *live) meddler(api string, down *atomic.Bool, change func(*pb.NodeFrame)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	l.check(err)
	l.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			node, err := net.Dial("tcp", strings.TrimPrefix(api, "http://"))
			if err != nil {
				_ = conn.Close()
				continue
			}
			if node = meddle(node, change); down.Load() {
				_ = node.Close()
			}
			go func() { _, _ = io.Copy(node, conn); _ = node.Close() }()
			go func() { _, _ = io.Copy(conn, node); _ = conn.Close() }()
		}
	}()
	return "http://" + listener.Addr().String()
}

// eachRun changes the runs of mail in a frame, if it has any.
func eachRun(change func(*pb.Run)) func(*pb.NodeFrame) {
	return func(frame *pb.NodeFrame) {
		response := new(pb.ReadResponse)
		if proto.Unmarshal(frame.Response, response) != nil || len(response.Runs) == 0 || len(response.Runs[0].Attestation) == 0 || len(response.Runs[0].Messages) == 0 {
			return
		}
		for _, run := range response.Runs {
			change(run)
		}
		frame.Response, _ = proto.Marshal(response)
	}
}

// The forwarder puts the attestation of a letter that Bob has read on all later mail, and leaves the messages as they are.
func forwarderCannotEndADrainEarly(l *live) {
	l.name("me", "00")
	l.name("carol", "01")
	bob := l.name("bob", "11")
	var old atomic.Pointer[[]byte]
	var hostile atomic.Bool
	via := l.meddler(l.members(secretIn("10"))[0].API, new(atomic.Bool), eachRun(func(run *pb.Run) {
		if old.CompareAndSwap(nil, new(bytes.Clone(run.Attestation))); hostile.Load() {
			run.Attestation = *old.Load()
		}
	}))
	l.lanternet(0, "", "send", "bob", "old")
	out, _ := l.lanternet(0, "", "recv", "bob", "--drain", "--bare", "--via", via)
	l.contains(out, "old")
	l.lanternet(0, "", "send", "bob", "new", "--as", "carol")
	hostile.Store(true)
	if code, out := l.attempt("", nil, "recv", "bob", "--drain", "--bare", "--via", via, "--timeout", "10s"); code == 0 && !strings.Contains(out, "new") {
		l.Errorf("the drain ended as complete, with %q, but the mailbox holds %q", out, l.drain(bob))
	}
}

// overPath returns a client whose connections all cross one hostile router. It uses no forwarder.
func (l *live) overPath(secret *quorum.Secret, change func(*pb.NodeFrame)) *client.Client {
	transport := &client.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return meddle(conn, change), nil
	}}
	l.Cleanup(transport.CloseIdleConnections)
	return l.open(client.Config{Secret: secret, Transport: transport})
}

func pathCannotEndADrainEarly(l *live) {
	l.name("me", "00")
	bob := l.name("bob", "11")
	l.lanternet(0, "", "send", "bob", "waiting")
	ctx, cancel := context.WithTimeout(l.ctx, 10*time.Second)
	defer cancel()
	for range l.overPath(bob, eachRun(func(run *pb.Run) { run.Messages = nil })).Drain(ctx) {
		return // with the letter, or with an error
	}
	l.Errorf("the drain ended as complete and empty, but the mailbox holds %q", l.drain(bob))
}

// The router turns each acceptance and receipt into a refusal, for three seconds.
func pathCannotHaveAMessageGivenUp(l *live) {
	bob, until := secretIn("11"), time.Now().Add(3*time.Second)
	sender := l.overPath(secretIn("00"), func(frame *pb.NodeFrame) {
		response := new(pb.SendResponse)
		if proto.Unmarshal(frame.Response, response) == nil && (response.GetCertified().GetSigners() > 0 || response.GetAccepted().GetSigners() > 0 || response.GetDelivered().GetSigners() > 0) && time.Now().Before(until) {
			frame.Response, frame.End, frame.Error, frame.Reason = nil, true, "no", pb.Reason_REASON_CONFLICT
		}
	})
	sending, err := sender.Send(l.ctx, client.IdentityOf(bob), []byte("pay once"))
	l.check(err)
	if _, err = sending.Delivered(l.ctx); err != nil {
		time.Sleep(time.Second)
		l.Errorf("the message was given up (%v), but the mailbox holds %q", err, l.drain(bob))
	}
}
