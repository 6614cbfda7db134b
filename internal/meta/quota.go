package meta

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/leasefs/leasefs/internal/kv"
)

// The key classes of usage accounting and quotas.
const (
	ClassAccountUsage Class = "c" // AccountKind, id: AccountUsage. Each merge of a change rewrites it, even with the same value.
	ClassUsageLog     Class = "y" // incarnation, sequence: UsageChanges that are not yet merged.
	ClassUsageState   Class = "Y" // The count cursor: the lowest inode number that the usage omits. Each merge rewrites it.
	ClassLimits       Class = "l" // AccountKind, id: Limits. The key without components is empty, and each change rewrites it.
)

// CountComplete is the count cursor of a volume whose usage includes all inodes.
const CountComplete = 1 << InodeNumberBits

// AccountKind is the first number in the keys of an Account.
type AccountKind uint32

// The kinds of accounts.
const (
	AccountVolume AccountKind = iota
	AccountUser
	AccountGroup
)

func (k AccountKind) String() string { return [...]string{"volume", "user", "group"}[k] }

// Account is a user or a group. The zero Account is the whole volume.
type Account struct {
	Kind AccountKind
	ID   uint32
}

func (a Account) String() string {
	if a.Kind == AccountVolume {
		return "the volume"
	}
	return fmt.Sprintf("%s %d", a.Kind, a.ID)
}

// GetKey returns the account's key in ClassAccountUsage or ClassLimits.
func (a Account) GetKey(class Class) string { return class.Key(uint64(a.Kind), uint64(a.ID)) }

func (d *decoder) parseAccountKey(key string) Account {
	account := Account{AccountKind(GetKeyNumber(key, 0)), uint32(GetKeyNumber(key, 1))}
	d.require(account.Kind <= AccountGroup && key == account.GetKey(Class(key[:1])))
	return account
}

// Owner is the user and group of an inode.
type Owner struct{ UID, GID uint32 }

// GetOwner returns the inode's Owner.
func (i *Inode) GetOwner() Owner { return Owner{i.UID, i.GID} }

// ListAccounts returns the accounts that the owner's inodes count in.
func (o Owner) ListAccounts() [3]Account {
	return [...]Account{{AccountUser, o.UID}, {AccountGroup, o.GID}, {}}
}

// AccountUsage is a sum over inodes, or a difference of two sums. Blocks and Inodes include the orphans,
// and Blocks includes the UnwrittenBlocks of preallocations.
type AccountUsage struct{ Blocks, Inodes, OrphanBlocks, OrphanInodes, UnwrittenBlocks int64 }

// Add returns u + other.
func (u AccountUsage) Add(other AccountUsage) AccountUsage {
	return AccountUsage{
		u.Blocks + other.Blocks, u.Inodes + other.Inodes, u.OrphanBlocks + other.OrphanBlocks, u.OrphanInodes + other.OrphanInodes,
		u.UnwrittenBlocks + other.UnwrittenBlocks,
	}
}

// Negate returns -u.
func (u AccountUsage) Negate() AccountUsage {
	return AccountUsage{-u.Blocks, -u.Inodes, -u.OrphanBlocks, -u.OrphanInodes, -u.UnwrittenBlocks}
}

// GetUsage returns what this version of the inode adds to each account of its owner.
func (i *Inode) GetUsage() AccountUsage {
	usage := AccountUsage{Blocks: int64(i.CountChargedBlocks() + i.MappedHoleBlocks), Inodes: 1, UnwrittenBlocks: int64(i.Preallocation.UnwrittenBlocks)}
	if i.Links == 0 {
		usage.OrphanBlocks, usage.OrphanInodes = usage.Blocks, 1
	}
	return usage
}

// Encode returns the stored form of the usage.
func (u AccountUsage) Encode() []byte { return u.appendTo(nil) }

func (u AccountUsage) appendTo(value []byte) []byte {
	for _, field := range [...]int64{u.Blocks, u.Inodes, u.OrphanBlocks, u.OrphanInodes} {
		value = binary.AppendVarint(value, field)
	}
	if u.UnwrittenBlocks != 0 {
		value = binary.AppendVarint(value, u.UnwrittenBlocks)
	}
	return value
}

func (d *decoder) readUsage() AccountUsage {
	return AccountUsage{Blocks: d.readInt(), Inodes: d.readInt(), OrphanBlocks: d.readInt(), OrphanInodes: d.readInt()}
}

// DecodeAccountUsage decodes an existing pair of ClassAccountUsage.
func DecodeAccountUsage(pair kv.Pair) (Account, AccountUsage, error) {
	d := decoder{data: pair.Value}
	account, usage := d.parseAccountKey(pair.Key), d.readUsage()
	if len(d.data) > 0 {
		usage.UnwrittenBlocks = d.readInt()
		d.require(usage.UnwrittenBlocks != 0)
	}
	if err := d.finish(); err != nil {
		return Account{}, AccountUsage{}, fmt.Errorf("usage record %q: %w", pair.Key, err)
	}
	return account, usage, nil
}

func putInitialUsage(operation *kv.Operation, root *Inode) {
	operation.Put(ClassUsageState.Key(), EncodeNumber(CountComplete))
	for _, account := range root.GetOwner().ListAccounts() {
		operation.Put(account.GetKey(ClassAccountUsage), root.GetUsage().Encode())
	}
}

// UsageChange is a difference in the usage of an owner's accounts.
type UsageChange struct {
	// Inode is the number of the changed inode, or 0 for any inodes below the count cursor.
	Inode uint64
	Owner Owner
	Delta AccountUsage
}

// flagUnwrittenBlocks is added to the UID of a stored UsageChange that has that field.
const flagUnwrittenBlocks = 1 << 32

func (c UsageChange) appendTo(value []byte) []byte {
	user := uint64(c.Owner.UID)
	if c.Delta.UnwrittenBlocks != 0 {
		user |= flagUnwrittenBlocks
	}
	for _, field := range [...]uint64{c.Inode, user, uint64(c.Owner.GID)} {
		value = binary.AppendUvarint(value, field)
	}
	return c.Delta.appendTo(value)
}

func (d *decoder) readUsageChange() UsageChange {
	number, user := d.readUint(), d.readBounded(2*flagUnwrittenBlocks-1)
	change := UsageChange{number, Owner{uint32(user), d.readUint32()}, d.readUsage()}
	if user&flagUnwrittenBlocks != 0 {
		change.Delta.UnwrittenBlocks = d.readInt()
	}
	return change
}

// EncodeUsageLog returns a value of ClassUsageLog.
func EncodeUsageLog(changes []UsageChange) (value []byte) {
	for _, change := range changes {
		value = change.appendTo(value)
	}
	return value
}

// DecodeUsageLog decodes a pair of ClassUsageLog.
func DecodeUsageLog(pair kv.Pair) (changes []UsageChange, err error) {
	d := decoder{data: pair.Value}
	for len(d.data) > 0 {
		changes = append(changes, d.readUsageChange())
	}
	if err := d.finish(); err != nil {
		return nil, fmt.Errorf("usage log record %q: %w", pair.Key, err)
	}
	return changes, nil
}

// Limits is the quota of an account. 0 means no limit.
type Limits struct{ Bytes, Inodes int64 }

// Encode returns the stored form of the limits.
func (l Limits) Encode() []byte {
	return binary.AppendUvarint(EncodeNumber(uint64(l.Bytes)), uint64(l.Inodes))
}

// DecodeLimits decodes an existing pair of ClassLimits. The key without components has no limits.
func DecodeLimits(pair kv.Pair) (Account, Limits, error) {
	if pair.Key == ClassLimits.Key() {
		return Account{}, Limits{}, nil
	}
	d := decoder{data: pair.Value}
	account, limits := d.parseAccountKey(pair.Key), Limits{int64(d.readBounded(math.MaxInt64)), int64(d.readBounded(math.MaxInt64))}
	if err := d.finish(); err != nil {
		return Account{}, Limits{}, fmt.Errorf("quota record %q: %w", pair.Key, err)
	}
	return account, limits, nil
}
