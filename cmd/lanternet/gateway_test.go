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

func TestAFileOfOtherIdentities(t *testing.T) {
	const line = "a 0123456789abcdef"
	own := namedToken{"me", "fedcba9876543210", 0}
	if got, err := parseOthers(line+" 2", own); err != nil || got[0].keyLog != 2 {
		t.Errorf("with a log it gives %v, %v", got, err)
	}
	for text, cause := range map[string]string{
		"\uFEFF# devices\r\n\r\n" + line + " \r\n": "", "a short": "fewer than 16", "a,0123456789abcdef": "line 1 is not",
		line + "\nb" + line[1:]: "line 2 has", "a " + own.token: "in use", "me" + line[1:]: "in use", "": "no identity",
		line + " 256": "line 1 is not",
	} {
		got, err := parseOthers(text, own)
		if cause == "" && (len(got) != 1 || got[0] != namedToken{"a", line[2:], 0}) {
			t.Errorf("%q gives %v, %v", text, got, err)
		}
		if cause != "" && (err == nil || !strings.Contains(err.Error(), cause)) {
			t.Errorf("%q gives %v", text, err)
		}
	}
}
