package vectors

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// This spares writing vectors by hand. It is off because the test could then never fail, so turn it on only after a deliberate change to the
// protocol. No gain was measured, and it has no journal entry.
var update = flag.Bool("update", false, "write testdata/vectors instead of checking it")

func path(name string) string { return filepath.Join("..", "..", "testdata", "vectors", name) }

// golden compares a value's JSON with a file.
func golden(t *testing.T, name string, value any) {
	t.Helper()
	got, err := json.MarshalIndent(value, "", " ")
	if err != nil {
		t.Fatal(err)
	}
	got = append(got, '\n')
	if *update {
		if err := os.WriteFile(path(name), got, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if want, _ := os.ReadFile(path(name)); !bytes.Equal(got, want) {
		t.Errorf("%s is not what the code makes; if the protocol was meant to change, run `make vectors`", name)
	}
}

func read(t testing.TB, name string, into any) {
	t.Helper()
	file, err := os.ReadFile(path(name))
	if err == nil {
		err = json.Unmarshal(file, into)
	}
	if err != nil {
		t.Fatal(err)
	}
}

// blob is bytes that JSON holds in hexadecimal.
type blob []byte

func (b blob) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

func (b *blob) UnmarshalText(text []byte) (err error) {
	*b, err = hex.AppendDecode(nil, text)
	return err
}

type number uint64

func (n *number) Code(c *wire.Coder) { c.Uint((*uint64)(n)) }

type url string

func (u *url) Code(c *wire.Coder) { c.String((*string)(u), chain.MaxEndpoint) }

// decoders has every type that the public packages read from strangers.
func decoders() map[string]func() wire.Value {
	return map[string]func() wire.Value{
		"uint": zero[number], "Prefix": zero[address.Prefix], "Roster": zero[quorum.Roster], "Certificate": zero[quorum.Certificate],
		"Census": zero[chain.Census], "Move": zero[chain.Move], "Moves": zero[chain.Moves], "Params": zero[chain.Params], "Key": zero[chain.Key], "Ref": zero[chain.Ref],
		"Link": zero[chain.Link], "Vouch": zero[chain.Vouch], "Checkpoint": zero[chain.Checkpoint], "Proof": zero[chain.Proof],
		"TableCertificate": zero[chain.TableCertificate], "Revision": zero[chain.Revision],
		"Known": zero[chain.Known], "Fork": zero[chain.Fork], "Step": zero[chain.Step],
		"Stream": zero[mail.Stream], "Message": zero[mail.Message], "Ack": zero[mail.Ack], "Device": zero[mail.Device], "Pass": zero[mail.Pass],
		"Busy":       zero[mail.Busy],
		"DeviceRule": zero[mail.DeviceRule],
		"Claim":      zero[mail.Claim], "Attestation": zero[mail.Attestation], "Receipt": zero[mail.Receipt], "URL": zero[url],
		"Marks": zero[call.Marks], "Marked": zero[call.Marked],
	}
}

func zero[T any, P interface {
	*T
	wire.Value
}]() wire.Value {
	return P(new(T))
}
