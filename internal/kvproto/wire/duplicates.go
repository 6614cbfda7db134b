package wire

import (
	"cmp"
	"hash/maphash"
	"math/bits"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// maxScannedRanges is how many deleted ranges are compared with every put. More are cheaper to check after a sort.
const maxScannedRanges = 8

var hashSeed = maphash.MakeSeed()

// branch is the success or failure list of a transaction.
type branch struct {
	parent   int // index of the enclosing branch
	txnIndex int // index of the transaction in the enclosing branch
	depth    int
}

type branchWrite struct {
	span   *Span
	branch int
}

type duplicateChecker struct {
	branches      []branch
	puts, deletes []branchWrite
	// putHashes is a hash table with linear probing, in which 0 marks a free slot.
	putHashes []uint64
}

// CheckDuplicateKeys rejects the same transactions as etcd does: those that may put a key twice, or
// put a key that they may delete.
func (parser *Parser) CheckDuplicateKeys(txn *Operation) error {
	checker := &parser.duplicates
	checker.branches, checker.puts, checker.deletes = checker.branches[:0], checker.puts[:0], checker.deletes[:0]
	checker.collectWrites(txn.Success, branch{parent: -1})
	checker.collectWrites(txn.Failure, branch{parent: -1})
	if !checker.mayOverlap() {
		return nil
	}
	puts := checker.puts
	slices.SortFunc(puts, func(left, right branchWrite) int {
		return cmp.Or(strings.Compare(left.span.Key, right.span.Key), left.branch-right.branch)
	})
	for index := 1; index < len(puts); index++ {
		if puts[index-1].span.Key == puts[index].span.Key {
			if exclusive, _ := checker.compareBranches(puts[index-1].branch, puts[index].branch); !exclusive {
				return rpctypes.ErrGRPCDuplicateKey
			}
		}
	}
	for _, deletion := range checker.deletes {
		index, _ := slices.BinarySearchFunc(puts, deletion.span.Key, func(put branchWrite, key string) int {
			return strings.Compare(put.span.Key, key)
		})
		for _, put := range puts[index:] {
			if key := put.span.Key; key >= deletion.span.End && (deletion.span.End != "" || key != deletion.span.Key) {
				break
			}
			// etcd accepts a put in one nested transaction and a delete in a later sibling.
			if exclusive, earlier := checker.compareBranches(put.branch, deletion.branch); !exclusive && !earlier {
				return rpctypes.ErrGRPCDuplicateKey
			}
		}
	}
	return nil
}

// mayOverlap returns false only if no other put or delete covers the key of any put.
func (checker *duplicateChecker) mayOverlap() bool {
	checker.putHashes = append(checker.putHashes[:0], make([]uint64, 2<<bits.Len(uint(len(checker.puts))))...)
	for _, put := range checker.puts {
		slot, hash := checker.findSlot(put.span.Key)
		if *slot != 0 {
			return true
		}
		*slot = hash
	}
	rangeCount := 0
	return slices.ContainsFunc(checker.deletes, func(deletion branchWrite) bool {
		if deletion.span.End == "" {
			slot, _ := checker.findSlot(deletion.span.Key)
			return *slot != 0
		}
		rangeCount++
		return rangeCount > maxScannedRanges || slices.ContainsFunc(checker.puts, func(put branchWrite) bool {
			return put.span.Key >= deletion.span.Key && put.span.Key < deletion.span.End
		})
	})
}

// findSlot returns the hash of key, and its slot in putHashes or else a free one.
func (checker *duplicateChecker) findSlot(key string) (slot *uint64, hash uint64) {
	hash = maphash.String(hashSeed, key) | 1<<63
	for index := hash; ; index++ {
		if slot = &checker.putHashes[index&uint64(len(checker.putHashes)-1)]; *slot == 0 || *slot == hash {
			return slot, hash
		}
	}
}

func (checker *duplicateChecker) collectWrites(operations []Operation, current branch) {
	if len(operations) == 0 {
		return
	}
	branchIndex := len(checker.branches)
	checker.branches = append(checker.branches, current)
	for index := range operations {
		switch operation := &operations[index]; operation.Kind {
		case KindPut:
			checker.puts = append(checker.puts, branchWrite{&operation.Span, branchIndex})
		case KindDeleteRange:
			checker.deletes = append(checker.deletes, branchWrite{&operation.Span, branchIndex})
		case KindTxn:
			child := branch{parent: branchIndex, txnIndex: index, depth: current.depth + 1}
			checker.collectWrites(operation.Success, child)
			checker.collectWrites(operation.Failure, child)
		case KindRange:
		}
	}
}

// compareBranches reports whether at most one of two branches can run, and whether left lies in an
// earlier sibling transaction than right.
func (checker *duplicateChecker) compareBranches(left, right int) (exclusive, earlier bool) {
	for left != right {
		leftBranch, rightBranch := checker.branches[left], checker.branches[right]
		switch {
		case leftBranch.parent == rightBranch.parent:
			return leftBranch.txnIndex == rightBranch.txnIndex, leftBranch.txnIndex < rightBranch.txnIndex
		case leftBranch.depth > rightBranch.depth:
			left = leftBranch.parent
		default:
			right = rightBranch.parent
		}
	}
	return false, false
}
