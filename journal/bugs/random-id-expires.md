# A random 16-byte ID can be refused as `too_old`

Closed by [ID policies](../id-policies.md).

**Found by** a model reading the rules of expiry. It is open.

**How it shows.** One in 64 random IDs has the version and variant bits of a UUIDv7, and 0.6% of those a time in the past. After `expire-ids`, about 1 in 10,000 is refused.
Nothing is recorded, and the payment succeeds under another ID.

**Why no fix exists.** Such an ID is a valid UUIDv7, which any bank may have used. Once its record is dropped, a lane is in the same state whether the ID was ordered or not.
It must give both cases one answer, and to admit the ID pays twice in one of them.

| Option | Why not |
|---|---|
| Expire only times after a plausible start, such as 2020 | Leaves an eighth of the refusals. Records with earlier times, from a bank with a wrong clock, are already dropped and would be paid again. |
| Expire only the text form | The same for all binary UUIDv7, and their records would grow without limit |
| Exempt the banks that use random IDs | The index keeps only a hash of the client and ID, so nothing says whose records were dropped |
| Keep a filter of the dropped IDs | It grows with every ID, which expiry exists to prevent, and still has false positives |

**Test.** The scenario `expiry::random_id_is_ordered_after_an_expiry`, which is expected to fail.
