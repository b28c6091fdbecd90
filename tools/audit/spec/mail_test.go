package spec

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"testing"
)

type vector struct {
	Name, Type, Bytes string
	Digest            Hash
}

// decodeAll returns the vectors of one type that decode.
func decodeAll[T any](t *testing.T, n *Network, list []vector, kind string, read func(*Decoder) T) map[vector]T {
	t.Helper()
	good := map[vector]T{}
	for _, v := range list {
		b, err := hex.DecodeString(v.Bytes)
		if err != nil {
			t.Fatal(err)
		}
		if value, err := Decode(n, b, read); v.Type == kind && err == nil {
			good[v] = value
		}
	}
	return good
}

func TestClaimsAgreeWithTheVectors(t *testing.T) {
	var file struct {
		ID                Hash `json:"network_id"`
		Values, Malformed []vector
	}
	text, err := os.ReadFile("../../../testdata/vectors/encoding.json")
	if err == nil {
		err = json.Unmarshal(text, &file)
	}
	if err != nil {
		t.Fatal(err)
	}
	n, named := &Network{ID: file.ID}, map[string]Claim{}
	claims := decodeAll(t, n, file.Values, "Claim", (*Decoder).Claim)
	for _, v := range file.Values {
		if named[v.Name] = claims[v]; v.Type == "Claim" && claims[v].Digest != v.Digest {
			t.Errorf("the claim %q is refused, or has another digest", v.Name)
		}
	}
	for v := range decodeAll(t, n, file.Malformed, "Claim", (*Decoder).Claim) {
		t.Errorf("%s is taken", v.Name)
	}
	if c := named["that tells its sender of a gap"]; c.Lift == 0 || c.FirstLost != 1 || c.LastLost != 2 {
		t.Errorf("a receipt with a lift and a gap reads as %+v", c)
	}
	sequel, leads := named["of a sequel behind that lift"], false
	for _, m := range decodeAll(t, n, file.Values, "Message", (*Decoder).Message) {
		if m.After == sequel.Stream.Base {
			m.Stream, m.After = sequel.Stream, Position{}
			leads = leads || n.Position(m.Digested()) == sequel.Position && n.Authentic(m.Digested())
		}
	}
	if !leads {
		t.Error("no message leads to the sequel's claim")
	}
}
