package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/node"
)

// resaved are the ways in which editors and shells save a text again.
var resaved = map[string]func([]byte) []byte{
	"CRLF": func(text []byte) []byte { return bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n")) },
	"BOM":  func(text []byte) []byte { return append([]byte("\uFEFF"), text...) },
	"UTF-16": func(text []byte) []byte {
		text, _ = unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(text)
		return text
	},
	"tabs": func(text []byte) []byte { return bytes.ReplaceAll(text, []byte("  "), []byte("\t")) },
}

func TestFilesThatWereSavedAgainMeanTheSame(t *testing.T) {
	for name, resave := range resaved {
		t.Run(name, func(t *testing.T) {
			dir := node.Dir(t.TempDir())
			t.Chdir(string(dir))
			var out bytes.Buffer
			found := strings.Fields("network init ours --endpoint node.example.org:7420 --trial --dir .")
			if run(found, nil, &out, &out) != 0 {
				t.Fatal(&out)
			}
			os.WriteFile(dir.SettingsFile(), []byte("disk = \"2.5GB\"\n"), 0o600)
			read := func() string {
				var s settings
				s.register(new(app).versionCommand())
				s.dir = string(dir)
				config, err := s.load()
				secret, keyErr := dir.Identity()
				if err != nil || keyErr != nil {
					t.Fatal(err, keyErr)
				}
				meaning, _ := json.Marshal([]any{config.DiskBytes, config.Network.ID, secret.Public()})
				return string(meaning)
			}
			want := read()
			for _, path := range []string{dir.SettingsFile(), dir.NetworkFile(), filepath.Join(string(dir), "node.key")} {
				text, err := os.ReadFile(path)
				if err != nil {
					t.Fatal(err)
				}
				os.WriteFile(path, resave(text), 0o600)
			}
			if got := read(); got != want {
				t.Errorf("they mean %s, and meant %s", got, want)
			}
			// A receipt file that is read as far as its version has been decoded.
			_, err := client.ParseDossier(resave([]byte("{\n  \"version\": 99\n}\n")))
			if err == nil || !strings.Contains(err.Error(), "99") {
				t.Errorf("a receipt file gives: %v", err)
			}
		})
	}
}
