package main

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/quorum"
)

func identityNumber(n int) client.Identity {
	return client.IdentityOf(quorum.NewSecret([32]byte{byte(n)}))
}

// inNewHome returns a home in a new working directory, and a way to run commands there.
func inNewHome(t *testing.T) (*home, func(args ...string) (int, string)) {
	t.Chdir(t.TempDir())
	return &home{app: &app{stderr: new(bytes.Buffer)}, dir: "ids"}, func(args ...string) (int, string) {
		var out bytes.Buffer
		return run(append(args, "--identities", "ids"), strings.NewReader(""), &out, &out), out.String()
	}
}

// randomSheet saves three partners as some spreadsheet might.
func randomSheet(r *rand.Rand) []byte {
	columns := [][]string{
		{"Name", "p0", "p1", "p2"},
		{"Lanternet ID", identityNumber(0).String(), identityNumber(1).String(), identityNumber(2).String()},
		{"City", "Ulm, Donau", "", "St. Pölten; \"Nord\"\nGate 2"},
		{"No", "#1042", "#N/A", "3"},
		{"", "", "", ""},
	}[:2+r.IntN(4)]
	first := 0
	if r.IntN(2) == 0 {
		if len(columns) > 3 {
			columns[3] = []string{"No", "1042", "", "3"} // no line may start with a cell's #
		}
		r.Shuffle(len(columns), func(i, j int) { columns[i], columns[j] = columns[j], columns[i] })
	} else {
		columns[0][0], first = "Firm", r.IntN(2)
	}
	var text bytes.Buffer
	text.WriteString([]string{"", "# left out," + identityNumber(3).String() + "\n"}[r.IntN(2)])
	writer := csv.NewWriter(&text)
	writer.Comma = rune(",;\t"[r.IntN(3)])
	for i := first; i < 4; i++ {
		var cells []string
		for _, column := range columns {
			cells = append(cells, column[i])
		}
		writer.Write(cells)
	}
	writer.Flush()
	return resaved[[]string{"CRLF", "BOM", "UTF-16", "tabs"}[r.IntN(4)]](text.Bytes())
}

func TestASpreadsheetIsReadWhole(t *testing.T) {
	h, _ := inNewHome(t)
	r := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		text := randomSheet(r)
		os.WriteFile("sheet", text, 0o600)
		list, err := h.readSheet("sheet")
		if err != nil || len(list.rows) != 3 {
			t.Fatalf("%q gives %+v: %v", text, list, err)
		}
		for i, row := range list.rows {
			p, err := list.partner(row)
			to, toErr := list.recipient(h, row)
			if want := identityNumber(i); p != (partner{fmt.Sprint("p", i), want}) || to != want {
				t.Fatalf("row %d of %q gives %v and %v: %v, %v", i, text, p, to, err, toErr)
			}
		}
	}
}

func TestAListIsRefusedWithEachCause(t *testing.T) {
	_, lanternet := inNewHome(t)
	a, b := identityNumber(0).String(), identityNumber(1).String()
	for text, causes := range map[string][]string{
		"\"Acme Ltd\"," + a + "\nMüller," + b:    {"line 1: \"Acme Ltd\"", "line 2: \"Müller\"", "letters from a to z"},
		"acme," + a + "\n#N/A," + b:              {"line 2: it starts with #"},
		"# partners\nacme " + a + "\n#REF!":      {"line 3: it starts with #"},
		"acme " + a + "\n#bolt " + b:             {"line 2: it starts with #"},
		"acme,\nbolt," + b:                       {"line 1: it has no identity"},
		"acme," + a[4:] + "\nbolt," + b:          {"line 1: it has no identity"},
		"7,acme," + a:                            {"the header \"name\""},
		"acme," + a + "," + b:                    {"more than one identity"},
		"acme," + a + ",\"Ulm\nbolt," + b + "\n": {"line 1", "quoted"},
	} {
		os.WriteFile("sheet", []byte(text), 0o600)
		code, said := lanternet("name", "--import", "sheet")
		if code != exitUsage || slices.ContainsFunc(causes, func(cause string) bool { return !strings.Contains(said, cause) }) {
			t.Errorf("%q gives %d: %s", text, code, said)
		}
	}
	if _, names := lanternet("name"); names != "" {
		t.Errorf("these are added: %s", names)
	}
}

func TestARepeatedFlagIsUsedOrRefused(t *testing.T) {
	h, lanternet := inNewHome(t)
	for i, list := range []string{"north", "south"} {
		os.WriteFile(list, fmt.Appendln(nil, identityNumber(i)), 0o600)
	}
	var many manyFlags
	cmd := new(app).versionCommand()
	for _, name := range []string{"resume", "lines", "raw", "accepted", "receipt", "confirm", "await-reply"} {
		cmd.Flags().Bool(name, false, "")
	}
	many.add(cmd)
	cmd.ParseFlags([]string{"--to-list", "north", "--to-list", "south"})
	if ids, err := many.recipients(h); len(ids) != 2 {
		t.Errorf("two lists give %v: %v", ids, err)
	}
	for _, args := range []string{"send bob --file north --file south", "name --import north --import south"} {
		if code, said := lanternet(strings.Fields(args)...); code != exitUsage || !strings.Contains(said, "takes one value") {
			t.Errorf("%s gives %d: %s", args, code, said)
		}
	}
}

func TestAPartnerKeepsItsName(t *testing.T) {
	h, lanternet := inNewHome(t)
	for _, name := range []string{"alice", "bob"} {
		lanternet("name", name, identityNumber(0).String())
	}
	if _, err := (&upRun{home: h}).couple(); err != nil {
		t.Fatal(err)
	}
	if id, err := h.resolve("bob"); id != identityNumber(0) || err != nil {
		t.Errorf("after a trial bob is %v: %v", id, err)
	}
	node.WriteKey(filepath.Join("ids", "bob", "identity.key"), quorum.GenerateSecret()) // as an earlier up did
	if id, err := h.resolve("bob"); err == nil {
		t.Errorf("a name of two identities gives %v", id)
	}
}
