package transport

import (
	"context"
	"encoding/binary"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/quorum"
)

// answerLate gives one DNS query, as TCP frames it, the loopback address after the wait for a dead first server.
func answerLate(conn net.Conn) {
	defer conn.Close()
	query := make([]byte, 512)
	if _, err := conn.Read(query); err != nil {
		return
	}
	const header, typeA = 2 + 12, 1
	question := query[header : header+slices.Index(query[header:], 0)+5]
	answer := slices.Concat(query[2:4], []byte{0x81, 0x80, 0, 1, 0, 0, 0, 0, 0, 0}, question)
	if question[len(question)-3] == typeA {
		answer[7] = 1
		answer = append(answer, 0xc0, 12, 0, typeA, 0, 1, 0, 0, 0, 0, 0, 4, 127, 0, 0, 1)
	}
	time.Sleep(connectTimeout + 100*time.Millisecond)
	conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...))
}

func TestASlowLookupDoesNotFailADial(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a name server")
	}
	usual := net.DefaultResolver
	t.Cleanup(func() { net.DefaultResolver = usual })
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go answerLate(far)
		return near, nil
	}}
	named := partyAt(t, quorum.GenerateSecret(), "127.0.0.1:0", nil).contact
	named.Endpoint = strings.Replace(named.Endpoint, "127.0.0.1", "node.test.", 1)
	must(t, identityOf(t, quorum.GenerateSecret()).Check(t.Context(), named))
}
