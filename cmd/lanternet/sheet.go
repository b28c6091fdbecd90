package main

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/textfile"
)

// maxList bounds a file of names or of recipients.
const maxList = 4 << 20

// sheet is a list of partners: a CSV file with commas, semicolons or tabs, or else words with spaces between them.
// A row's identity is found by its content. See journal/bugs/WX48.md.
type sheet struct {
	path string
	rows []row
	// nameColumn is the one whose header is "name", or -1.
	nameColumn int
}

// row has the cells of one line, without the columns that are empty in all rows.
type row struct {
	line  int
	cells []string
}

var (
	quoted = regexp.MustCompile(`"[^"]*"`)
	// marked is a line that starts with #, which may be a comment or a cell.
	marked  = regexp.MustCompile(`^\s*#`)
	comment = regexp.MustCompile(`^\s*#([\s#]|$)`)
	// errorValue is what a spreadsheet writes for a formula that has failed.
	errorValue = regexp.MustCompile(`^\s*#(N/[AV]|NV|[\p{Lu}/0]+[!?])\s*$`)
	heading    = regexp.MustCompile(`^\pL[\pL _.()-]{0,39}\d?$`)
	// knownHeading is taken for a header even if it is alone in its row.
	knownHeading = regexp.MustCompile(`^(?i:names?|identity|identities|recipients?|partners?|address)$`)
)

func words(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`,;"`, r) })
}

// readSheet leaves out blank lines, comments and the header.
func (h *home) readSheet(path string) (*sheet, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fail(exitUsage, err, "")
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxList+1))
	if err == nil && len(text) > maxList {
		err = errors.New("it is over 4 MiB")
	}
	s := &sheet{path: path, nameColumn: -1}
	if err == nil {
		s.rows, err = parseRows(string(textfile.Decode(text)))
	}
	if err != nil {
		return nil, fail(exitUsage, fmt.Errorf("%s: %w", path, err), "")
	}
	if len(s.rows) > 0 && s.rows[0].isHeader(h, s.rows[1:]) {
		s.takeHeader(h)
	}
	if len(s.rows) == 0 {
		return nil, fail(exitUsage, fmt.Errorf("%s lists nobody", path), "")
	}
	return s, nil
}

func parseRows(text string) (rows []row, err error) {
	lines := strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text), "\n")
	for i, line := range lines {
		if lines[i], err = withoutComment(strings.TrimRight(line, " ")); err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
	}
	text = strings.Join(lines, "\n")
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.FieldsPerRecord = separatorIn(text), -1
	reader.TrimLeadingSpace = reader.Comma != '\t'
	for {
		cells, err := reader.Read()
		if bad, ok := errors.AsType[*csv.ParseError](err); ok && bad.StartLine == bad.Line {
			line := lines[bad.Line-1]
			if !strings.ContainsRune(line, reader.Comma) && slices.ContainsFunc(words(line), isIdentity) {
				rows = append(rows, row{bad.Line, words(line)}) // a line with quotes and another separator
				continue
			}
		}
		if errors.Is(err, io.EOF) {
			return withoutEmptyColumns(rows), nil
		} else if err != nil {
			return nil, err
		}
		for i := range cells {
			cells[i] = strings.TrimSpace(cells[i])
		}
		if alone := words(cells[0]); len(cells) == 1 && slices.ContainsFunc(alone, isIdentity) {
			cells = alone // a line with another separator
		}
		if line, _ := reader.FieldPos(0); strings.Join(cells, "") != "" {
			rows = append(rows, row{line, cells})
		}
	}
}

// withoutComment empties a comment. It refuses a line that may as well be a row, whose partner must neither be left out
// nor written to on a guess.
func withoutComment(line string) (string, error) {
	if !marked.MatchString(line) {
		return line, nil
	}
	hasIdentity := slices.ContainsFunc(words(line), isIdentity)
	isRow := hasIdentity || strings.ContainsAny(line, ",;\t") || errorValue.MatchString(line)
	switch isHeader := strings.HasPrefix(line, "#,") || strings.HasPrefix(line, "#;"); {
	case comment.MatchString(line), !isRow:
		return "", nil
	case isHeader && !hasIdentity:
		return line, nil
	}
	return "", errors.New("it starts with #, and may be a comment or a row (put a space after the #, or the cell in quotes)")
}

// separatorIn returns the one that the first line with any has outside quotes. A tab or a semicolon goes before a
// comma, since cells between those may hold commas.
func separatorIn(text string) rune {
	for line := range strings.Lines(quoted.ReplaceAllString(text, "")) {
		for _, separator := range "\t;," {
			if strings.ContainsRune(line, separator) {
				return separator
			}
		}
	}
	return ' '
}

func withoutEmptyColumns(rows []row) []row {
	used := map[int]bool{}
	for _, r := range rows {
		for column, cell := range r.cells {
			used[column] = used[column] || cell != ""
		}
	}
	for i, r := range rows {
		rows[i].cells = nil
		for column, cell := range r.cells {
			if used[column] {
				rows[i].cells = append(rows[i].cells, cell)
			}
		}
	}
	return rows
}

// isHeader reports whether a list's first row names the columns of the others.
func (r row) isHeader(h *home, others []row) bool {
	if len(r.cells) == 2 && strings.EqualFold(strings.Join(r.cells, ","), "name,identity") {
		return true
	}
	if slices.ContainsFunc(r.cells, isIdentity) || slices.ContainsFunc(r.cells, h.hasIdentity) {
		return false
	}
	if slices.ContainsFunc(r.cells, knownHeading.MatchString) {
		return true
	}
	if len(r.cells) == 1 || len(others) == 0 {
		return false
	}
	column := slices.IndexFunc(others[0].cells, isIdentity)
	return column >= 0 && heading.MatchString(r.cell(column))
}

// takeHeader drops the first row, and its repeats in lists that were joined.
func (s *sheet) takeHeader(h *home) {
	header := s.rows[0]
	if !slices.ContainsFunc(header.cells, knownHeading.MatchString) {
		h.progress("%s, line %d: %q is taken for a header", s.path, header.line, strings.Join(header.cells, ", "))
	}
	s.nameColumn = slices.IndexFunc(header.cells, func(cell string) bool { return strings.EqualFold(cell, "name") })
	s.rows = slices.DeleteFunc(s.rows, func(r row) bool { return slices.Equal(r.cells, header.cells) })
}

func (r row) cell(column int) string {
	if column < len(r.cells) {
		return r.cells[column]
	}
	return ""
}

// identityColumn returns -1 if the row has no identity, and fails if it has several.
func (r row) identityColumn() (int, error) {
	found := slices.DeleteFunc(words(strings.Join(r.cells, " ")), func(word string) bool { return !isIdentity(word) })
	if len(found) > 1 {
		return 0, errors.New("it has more than one identity")
	}
	return slices.IndexFunc(r.cells, isIdentity), nil
}

// each calls a function for each row, and names the lines for which that fails.
func (s *sheet) each(hint string, use func(row) error) error {
	const most = 20
	var flaws []error
	for _, r := range s.rows {
		if err := use(r); err != nil {
			flaws = append(flaws, fmt.Errorf("%s, line %d: %s", s.path, r.line, withHint(err)))
		}
	}
	if len(flaws) > most {
		flaws = append(flaws[:most], fmt.Errorf("and %s", count(len(flaws)-most, "more line")))
	}
	if len(flaws) > 0 {
		return fail(exitUsage, errors.Join(flaws...), "%s", hint)
	}
	return nil
}

func withHint(err error) string {
	if f, ok := errors.AsType[*failure](err); ok && f.hint != "" {
		return fmt.Sprintf("%v (%s)", err, f.hint)
	}
	return err.Error()
}

// partner reads a row's identity and its name. Without a header "name", that is the one cell before the identity, or
// else the one after it.
func (s *sheet) partner(r row) (p partner, err error) {
	column, err := r.identityColumn()
	switch {
	case err != nil:
		return p, err
	case column < 0:
		return p, errors.New("it has no identity, which starts with lnt1")
	case s.nameColumn >= 0:
		p.Name = r.cell(s.nameColumn)
	case column == 1:
		p.Name = r.cells[0]
	case column == 0 && len(r.cells) <= 2:
		p.Name = r.cell(1)
	default:
		return p, errors.New(`several cells may be the name (give its column the header "name")`)
	}
	p.Identity, err = client.ParseIdentity(r.cells[column])
	return p, err
}

// recipient reads a row's identity, or else its name. No cell that may be a name can be that of another identity.
func (s *sheet) recipient(h *home, r row) (id client.Identity, err error) {
	names := slices.DeleteFunc(slices.Clone(r.cells), func(cell string) bool { return cell == "" || isIdentity(cell) })
	if s.nameColumn >= 0 {
		names = []string{r.cell(s.nameColumn)}
	}
	column, err := r.identityColumn()
	switch {
	case err != nil:
		return id, err
	case column < 0 && len(names) == 1 && validName(names[0]):
		return h.resolve(names[0])
	case column < 0:
		return id, errors.New("it is not one name, and has no identity, which starts with lnt1")
	}
	if id, err = h.resolve(r.cells[column]); err != nil {
		return id, err
	}
	for _, name := range names {
		if named, unknown := h.resolve(name); unknown == nil && named != id {
			return id, fmt.Errorf("%s is the name of another identity here", name)
		}
	}
	return id, nil
}
