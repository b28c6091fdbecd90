package main

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/daemon/node"
)

func TestSizes(t *testing.T) {
	for text, want := range map[string]int64{
		"20GB": 20e9, "20 GB": 20e9, " 20gb ": 20e9, "20G": 20e9, "2.5GB": 25e8, "8MiB": 8 << 20, "0.125GiB": 128 << 20,
		"2500MB": 25e8, "4096B": 4096,
	} {
		if got, err := parseSize(text); got != want || err != nil {
			t.Errorf("%q is %d bytes: %v", text, got, err)
		}
	}
	for text, cause := range map[string]string{
		"2,5GB": "decimals or thousands", "2,500MB": "decimals or thousands", "2.500MB": "decimals or thousands",
		"20": "no unit", "2 500MB": "not a size", "-1GB": "not a size", "0GB": "not a size", "20Gbit": "not a size",
		"1e3MB": "not a size", "9999EB": "not a size", "1.2.3GB": "not a size", "GB": "not a size",
	} {
		if got, err := parseSize(text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q is %d bytes: %v", text, got, err)
		}
	}
}

func TestRates(t *testing.T) {
	perSecond := func(bytes int64) node.Rate { return node.Rate{Bytes: bytes, Per: time.Second} }
	for text, want := range map[string]node.Rate{
		"2MB/s": perSecond(2e6), "2 MiB / s": perSecond(2 << 20), "2MBps": perSecond(2e6),
		"100Mbit/s": perSecond(125e5), "100 MBit/s": perSecond(125e5), "100Mbps": perSecond(125e5),
		"1.5Gbits/s": perSecond(1875e5), "1bit/s": perSecond(1), "500GB/month": {Bytes: 500e9, Per: 720 * time.Hour},
	} {
		if got, err := parseRate(text); got != want || err != nil {
			t.Errorf("%q is %v: %v", text, got, err)
		}
	}
	for text, cause := range map[string]string{
		"100Mb/s": "write 100Mbit/s or 100MB/s", "500gb/month": "bits or bytes", "100M/s": "bits or bytes",
		"100/s": "bits or bytes", "2,5MB/s": "decimals or thousands", "2MB": "followed by", "2MB/m": "followed by",
		"0MB/s": "not a size", "B/s": "not a size",
	} {
		if got, err := parseRate(text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q is %v: %v", text, got, err)
		}
	}
}
