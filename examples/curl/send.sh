#!/usr/bin/env bash
# Sends one message with curl, jq, openssl and xxd, from a throwaway identity.
#
#   examples/curl/send.sh NODE_URL RECIPIENT_IDENTITY TEXT
#
# It shows the bytes on the wire. Unlike a real client it does not encrypt, and
# believes the node instead of verifying the receipt.
set -euo pipefail
node=$1 identity=$2 text=$3
service=lanternet.v1.NodeService
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT

hex() { xxd -p | tr -d '\n'; }
unhex() { xxd -r -p <<<"$1"; }
b64() { unhex "$1" | openssl base64 -A; }
sha256() { unhex "$1" | openssl dgst -sha256 -binary | hex; }
ascii() { printf %s "$1" | hex; }
uint() { if (($1 < 128)); then printf %02x "$1"; else printf %02x $(($1 & 127 | 128)); uint $(($1 >> 7)); fi; }
sized() { uint $((${#1} / 2)); printf %s "$1"; }
address() { sha256 "$(ascii lanternet/1/address)$1"; }
ask() { curl -sS --fail-with-body -H 'Content-Type: application/json' -d "$2" "$node/$service/$1"; }

openssl genpkey -algorithm ed25519 -out "$work/key"
sender=$(openssl pkey -in "$work/key" -pubout -outform DER | tail -c 32 | hex)
recipient=$(tr a-z A-Z <<<"${identity#lnt1}" | base32 -d | hex | cut -c 1-64)

# The first message of a fresh stream comes after position 0, whose hash is zeros.
network=$(ask Network '{}' | jq -r .id)
stream=$sender$(address "$recipient")$(openssl rand -hex 8)
after=00$(printf %064d 0)
payload=$(ascii "$text")
unhex "$(sha256 "$(sized "$(ascii lanternet/1/message)")$network$stream$after$(sha256 "$payload")")" >"$work/digest"
signature=$(openssl pkeyutl -sign -rawin -inkey "$work/key" -in "$work/digest" | hex)

# Any node knows the members of the sender's section, and any of those takes the message.
member=$(ask Prove "{\"address\": \"$(b64 "$(address "$sender")")\"}" | jq -r '.section.members[0].api')

# The 00 is a salt of none. A streaming call puts a flag byte and a four-byte length before each JSON object.
request="{\"messages\": [\"$(b64 "$stream$after$(sized "$payload")00$signature")\"]}"
answer=$({ unhex "$(printf 00%08x ${#request})"; printf %s "$request"; } |
	curl -sS -H 'Content-Type: application/connect+json' --data-binary @- "$member/$service/Send" | hex)
while [[ $answer ]]; do
	length=$((2 * 16#${answer:2:8}))
	unhex "${answer:10:length}"
	answer=${answer:10+length}
done | jq -c 'if .error then error(.error.message) else select(. != {} and .refused == null) | map_values({number, key, signers}) end'
