package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestATokenFileAsPeopleSaveIt(t *testing.T) {
	const token = "0123456789abcdef"
	for text, cause := range map[string]string{
		token + "\r\n": "", "\uFEFF" + token: "", "# ours\n" + token: "more than one line", token[1:]: "fewer than 16",
		"\xff\xfe" + strings.Join(strings.Split(token, ""), "\x00"): "UTF-16",
	} {
		path := filepath.Join(t.TempDir(), "token")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		got, err := readToken(path)
		if cause == "" && got != token || cause != "" && (err == nil || !strings.Contains(err.Error(), cause)) {
			t.Errorf("%q gives %q, %v", text, got, err)
		}
	}
}

func TestAWebhookIsAnHTTPURL(t *testing.T) {
	for text, want := range map[string]bool{"HTTPS://host/a": true, "httpx://host": false, "http:/host": false} {
		if isHTTP(text) != want {
			t.Errorf("%s: want %v", text, want)
		}
	}
}
