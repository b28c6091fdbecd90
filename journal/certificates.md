# Certificates, not threshold keys

**Decision.** A section signs by a certificate that names its signers, and has no threshold key. So a handover generates no key, and a fork names its culprits.
This holds, but the list of signatures chosen here is now the fallback for [a joint one](joint-certificates.md).

## The problem

A section of 20 to 30 must speak with one voice, and its members change about once an hour. The obvious tool is
a threshold key: one public key for a section, and one short signature. MaidSafe's Safe Network, the nearest thing to this
design, used threshold BLS. Its history shows the price: every change of members needs a distributed key
generation, one silent member blocks a run, and concurrent runs forked sections with no attacker present.

## The options

Quoted from a probe run before this code, for 17 of 25 on one shared Xeon core:

| Scheme | Sign | Check | Bytes | Catch |
|---|---|---|---|---|
| Ed25519 list, standard library | 20 µs | 760 µs | 1,092 | size |
| **Ed25519 list, batched by curve25519-voi** | 12 µs | 270 µs | 1,092 | size |
| BLS multisignature (blst) | 180 µs | 1,050 µs | 52 | cgo; 17 ms to find a bad share |
| BLS threshold (blst) | 160 µs | 980 µs | 48 | 38 to 114 ms a member for each key generation; signers unnamed |
| Schnorr multisignature, MuSig2 style | 80 µs | 46 µs | 68 | no maintained Go library; signers fixed beforehand; a nonce restored from disk leaks the key |

## The first choice

Lists are now the fallback. Most attestations and links have [one joint signature](joint-certificates.md), which
still names its signers and generates no key.

A certificate is a set of seats and one Ed25519 signature for each.

- **A handover generates no key.** A link states a difference of rosters, and that is all.
- **A fork names its culprits.** Two quorums share more than a third of the roster. Two threshold signatures
  would show only that something went wrong.
- **It is the cheaper to check.** About 25 members check a message, and as many its receipt: 13 ms in all,
  against 52 ms with BLS (calculated from the table), out of a budget of 80.
- **Signers are a bit set**, so a repeated signer cannot be written down, and needs no check.

The price is bytes: 1.1 KB on every message, and 506 KB for 400 links and a trail (measured), where BLS would
take about 60 KB (quoted). Schnorr is the only option that wins on both counts, and it needs the list as its
fallback anyway, so it was built later.

Two of those figures proved too kind. Schnorr's 46 µs holds only for signers whose joint key is already known, and
it is 314 for others. And with a second key for each newcomer, 400 BLS links would take 102 KB (calculated).

Batch and single verification disagree on some crafted signatures unless both follow one rule, and a hostile
member could use that to make a link that half the network accepts. So everything uses ZIP-215. The vectors include
such signatures, and `TestSignatureVectorsHoldAloneAndInBatches` checks both paths.

## The cache of keys

The scheme keeps 1,024 public keys in expanded form. Uniform traffic brings certificates from sections that are
never in it, so it was not obvious that it pays. In checks by the standard library, on one busy AMD EPYC core; the
first row is the median of three runs, and the others show both of two:

| | 25 seats, same key | 25, another each time | 30, same key | 30, another each time | 400 links and a trail |
|---|---|---|---|---|---|
| **With the cache** | 5.3 | 7.4 | 6.3 | 8.9 | 2,642 |
| No cache | 6.5, 7.1 | 7.1, 7.2 | 8.6, 8.6 | 8.2, 8.5 | 3,222, 3,460 |
| No cache, and no expansion | 6.6, 6.7 | 6.8, 6.7 | 8.2, 8.0 | 8.2, 8.2 | 3,271, 3,223 |

The cache costs a stranger's certificate about 9%, saves a neighbour's about 20%, and is what gets catch-up under
its 3,000. It stays. No variant gets a stranger's certificate from a full section of 30 under the target of 8.
