package siege

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternet/lanternet/internal/daemon/api/mux"
	"github.com/lanternet/lanternet/internal/daemon/api/pb"
	"github.com/lanternet/lanternet/internal/wire"
)

// multiplexed returns an attack that makes the same calls as another, but not as plain ones.
func multiplexed(attack func(*attacker)) func(*attacker) {
	return func(a *attacker) {
		a.multiplexed = true
		attack(a)
	}
}

// upgraded has each host keep some multiplexed connections, on which it writes as it likes.
func (a *attacker) upgraded(connections int, use func(c caller, conn *net.TCPConn) error) {
	a.swarm(a.targets, hosts, connections, time.Second, func(c caller) error {
		conn, err := dialerAt(attackerGroup, 1+c.host).Dial("tcp", strings.TrimPrefix(c.member.API, "http://"))
		if err != nil {
			return err
		}
		defer conn.Close()
		fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: node\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", mux.Path, mux.Protocol)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil) //nolint:bodyclose // closing the connection does that
		if err != nil || response.StatusCode != http.StatusSwitchingProtocols {
			return errors.Join(err, errors.New("the node took no connection"))
		}
		a.served.Add(1)
		return use(c, conn.(*net.TCPConn))
	})
}

// deafConnections goes on asking for mail, so that it notices when it has been cut off.
func (a *attacker) deafConnections() {
	passFor := a.largeMailbox()
	a.upgraded(20, func(c caller, conn *net.TCPConn) error {
		err := conn.SetReadBuffer(1)
		for id := uint64(0); err == nil; id++ {
			pass := passFor(c.member)
			request, _ := proto.Marshal(&pb.ReadRequest{Pass: wire.Encode(&pass), Salvage: true})
			_, err = conn.Write(mux.Append(nil, &pb.ClientFrame{Call: id, Method: "Read", Request: request}))
			a.tried.Add(1)
			if id >= 100 {
				time.Sleep(time.Second)
			}
		}
		return err
	})
}

func (a *attacker) churn() {
	a.upgraded(4, func(_ caller, conn *net.TCPConn) (err error) {
		go func() { _, _ = io.Copy(io.Discard, conn) }() // the answers are of no interest
		for id := uint64(1); err == nil; id++ {
			frames := mux.Append(make([]byte, 4*10), &pb.ClientFrame{Call: id, Method: "History"})
			_, err = conn.Write(mux.Append(frames, &pb.ClientFrame{Call: id, Cancel: true}))
			a.count(err)
		}
		return err
	})
}

func (a *attacker) largeCalls() {
	request := bytes.Repeat([]byte{0x0a, 0}, 2<<20) // each pair is an empty element of the first field
	a.upgraded(10, func(c caller, conn *net.TCPConn) (err error) {
		for id := uint64(0); err == nil; id++ {
			frame := mux.Append(nil, &pb.ClientFrame{Call: id, Method: "Acknowledge", Request: request})
			if c.host%2 == 0 {
				_, _ = conn.Write(frame[:len(frame)-1]) // if this fails, so does the reading
				_, err = io.Copy(io.Discard, conn)
				return errors.Join(err, io.EOF)
			}
			_, err = conn.Write(frame)
			a.count(err)
		}
		return err
	})
}
