package judge

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lanternet/lanternet/tools/audit/spec"
)

// record is that of a real run, in which a test plants a violation.
type record struct {
	events  []Event
	network *spec.Network
}

// planted is a violation, and exactly the rules that it breaks.
type planted struct {
	plant func(*record)
	want  []Rule
}

func breaks(plant func(*record), want ...Rule) planted {
	return planted{plant, slices.Sorted(slices.Values(want))}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestEachRuleCatchesItsViolations(t *testing.T) {
	if testing.Short() {
		t.Skip("it judges a record for each violation")
	}
	checked, caught := map[Rule]bool{}, map[Rule]bool{}
	for file, cases := range map[string]map[string]planted{"lab": inTheLab, "outsider": atTheOutsider} {
		events := must(Load("testdata/" + file + ".jsonl.gz"))
		for name, c := range cases {
			r := &record{slices.Clone(events), new(*events[0].Network)}
			r.events[0].Network = r.network
			c.plant(r)
			v := Judge(r.events)
			if !slices.Equal(v.Broken(), c.want) {
				t.Errorf("%s, %s: want %q, got %q", file, name, c.want, v.examples)
			}
			for rule := range v.Checked {
				checked[rule], caught[rule] = true, caught[rule] || v.Failed[rule] > 0
			}
		}
	}
	for rule := range checked {
		if !caught[rule] {
			t.Errorf("no violation of %q is planted", rule)
		}
	}
}

func TestWhichSectionsRelay(t *testing.T) {
	from, to := spec.Hash{0b0000 << 4}, spec.Hash{0b1011 << 4}
	onTheWay := []string{"", "0000", "1000", "1010", "1011", "001"}
	for _, bits := range append(onTheWay, "01", "11", "0100") {
		var p spec.Prefix
		for _, bit := range bits {
			p = p.Child(int(bit - '0'))
		}
		if want := slices.Contains(onTheWay, bits); relays(p, from, to) != want {
			t.Errorf("%v: want %v", p, want)
		}
	}
}

func TestAFileThatIsNoRecordIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record")
	for _, second := range []string{`{"Sent": []}`, `{"What": "posted"`, "text"} {
		must(0, os.WriteFile(path, []byte("{\"What\": \"began\"}\r\n"+second), 0o600))
		if _, err := Load(path); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("%s: %v", second, err)
		}
	}
	if len(Judge(nil).Broken()) == 0 {
		t.Error("an empty record passes")
	}
}

func TestTheToolsImportNothingOfTheProduct(t *testing.T) {
	paths := must(exec.Command("go", "list", "-deps", "..", "../../outsider").Output())
	for path := range strings.FieldsSeq(string(paths)) {
		if strings.Contains(path, "lanternet") && !strings.Contains(path, "lanternet/tools/") {
			t.Errorf("they import %s", path)
		}
	}
}

// find returns the first event of a kind that meets any conditions.
func (r *record) find(what string, conditions ...func(*Event) bool) *Event {
	return &r.events[slices.IndexFunc(r.events, func(e Event) bool {
		fails := func(condition func(*Event) bool) bool { return !condition(&e) }
		return e.What == what && !slices.ContainsFunc(conditions, fails)
	})]
}

func (r *record) add(events ...Event) { r.events = append(r.events, events...) }

func (r *record) drop(unwanted func(Event) bool) { r.events = slices.DeleteFunc(r.events, unwanted) }

func (r *record) dropAll(what string) { r.drop(func(e Event) bool { return e.What == what }) }

func value[T any](r *record, b []byte, read func(*spec.Decoder) T) T {
	return must(spec.Decode(r.network, b, read))
}

// flip returns a copy with one bit changed. A negative index counts from the end.
func flip(b []byte, index int) []byte {
	b = slices.Clone(b)
	b[(index+len(b))%len(b)] ^= 1
	return b
}
