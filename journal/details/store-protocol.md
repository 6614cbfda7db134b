# Frames and extension fields of the store

[The manual](../../internal/store/doc.go) has the mechanisms.

## Frames

The client sends `leasefs frames 1` and four CRLF, and the server repeats that. Frames follow, with little-endian integers:

| Bytes | Field |
|---|---|
| 2 | Length of the payload |
| 1 | Call id. The response has that of its request, and responses come in any order |
| 1 | Kind. 1: a `TxnRequest` or `TxnResponse`. 3 and 4: the renewal or the age of the lease in the last field, answered by a `LeaseKeepAliveResponse` or `LeaseTimeToLiveResponse`. 0: an error, as a gRPC status code in one byte and its message |
| 1 | Bit 0: the message continues in a later frame, and the length is 65,535. Other bits: the [send interval](../../internal/store/doc.go) in units of 0.25 ms up to 64, and of 3 ms beyond |
| 8 | In a response, the leader's member id, or 0 |

| Limit for each connection | Beyond it |
|---|---|
| 10 MiB in a request; 64 MiB of unanswered fragmented requests | `ResourceExhausted`, without effect |
| 64 MiB of fragmented responses that wait for the client | Further ones are replaced with `Unavailable` |
| 16 MiB of other unread responses; an invalid frame; a call id that is in use | The connection is closed |

## Read leases

| Message | Field 15 | Field 12 |
|---|---|---|
| `TxnRequest` | The client's random holder id. A write that carries it does not wait for that holder's leases | The requested duration in nanoseconds. Without it, all keys are leased for 20 ms or none is |
| `RangeRequest` for one key, in a transaction without comparisons | 1 asks for a lease if the key exists, and 2 also if it is absent | |
| `PutRequest` | 2 asks for a lease on the written key | |
| `TxnResponse` | The duration in nanoseconds, counted from before the request was sent. Absent if nothing was granted | A bitmap of the leased queries |

Field 14 of a `RangeRequest` replaces field 15. It asks for a lease if the key exists, and is the varint under which writes find that lease. Replicas of 0.6.0 ignore it, and grant none.

A write can ask for the holders of unreleased leases. Field 11 of its `TxnRequest` has pairs
of varints. The first has the revisions before which this client, and all that matter to it, have released their leases. Each other has
the varint with which a leased value begins, and its lowest revision. In field 11 of the `TxnResponse`, bit 63 is set, and for each holder the bit of
its id modulo 64. All bits are set if the leader may not know such a lease, as after an election. Field 10 of a read names the
client's member. If at most 32 members hold the leases, and all are named, field 10 of the `TxnResponse` lists them as varints.

## Readers

Field 10 of every `TxnRequest` names the client's member. Field 9 of one that writes is a message: 1 is a key prefix, 2 has the varint subjects that the write introduces, and 3 those
whose readers it asks for. A value under that prefix names the varint with which it begins. Field 9 of the `TxnResponse` has, for each query, the varint of each member that has read or written such a value, and then 0.
An empty list, or no field, means that they are unknown. A `RangeRequest` with 1 in field 100 makes its client no reader. A read without a member makes the readers unknown.
A replica sets `ChecksReadTerm` in its hello if it discards a read whose term has ended.
