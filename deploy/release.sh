#!/bin/sh
# Makes an archive for each platform in bin/release, and their checksums. `make release` runs it.
# With the same commit, Go and GNU tar, the archives are the same byte for byte.
set -eu
cd "$(dirname "$0")/.."
version=${VERSION:-$(git describe --tags --match 'v*' --always --dirty)}
out=bin/release
rm -rf $out

for platform in ${PLATFORMS:-linux-amd64 linux-arm64 linux-arm darwin-amd64 darwin-arm64 windows-amd64}; do
	name=lanternet-$version-$platform
	mkdir -p "$out/$name"
	CGO_ENABLED=0 GOOS=${platform%-*} GOARCH=${platform#*-} GOARM=6 \
		go build -trimpath -buildvcs=false -ldflags "-s -w -X main.version=$version" -o "$out/$name/" ./cmd/lanternet
	cp LICENSE README.md CHANGELOG.md docs/guide.md docs/limits.md docs/operating.md docs/gateway.md deploy/lanternet.service deploy/*.yml deploy/dashboard.json "$out/$name"
	tar -C $out --sort=name --mtime="@$(git log -1 --format=%ct)" --owner=0 --group=0 --numeric-owner --mode=u+rw,go=rX -cf - "$name" |
		gzip -n >"$out/$name.tar.gz"
	rm -r "${out:?}/$name"
done

cd $out
sha256sum ./*.tar.gz | tee SHA256SUMS
