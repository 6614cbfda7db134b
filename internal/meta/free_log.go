package meta

import (
	"context"
	"iter"

	"github.com/leasefs/leasefs/internal/kv"
)

// FreeLogPageSize is the number of ClassFreeLog records in one response. The log can have minutes of deletions, which fit in none.
const FreeLogPageSize = 4096

// GetFreeLogQuery returns the query for the first page of the free log.
func GetFreeLogQuery() kv.Query {
	return kv.Query{Span: ClassFreeLog.GetSpan(), Limit: FreeLogPageSize}
}

// ScanFreeLog yields the records in firstPage, which answers GetFreeLogQuery, and reads the further pages. Records never change, so of those
// that existed with firstPage it misses only some that the merger has applied by the end of the scan. It can also yield later ones.
func ScanFreeLog(ctx context.Context, client *kv.Client, firstPage kv.Result) iter.Seq2[kv.Pair, error] {
	return func(yield func(kv.Pair, error) bool) {
		for page, query := firstPage, GetFreeLogQuery(); ; {
			for _, pair := range page.Pairs {
				if !yield(pair, nil) {
					return
				}
			}
			if !page.More {
				return
			}
			query.Span = query.Span.After(page.Pairs[len(page.Pairs)-1].Key)
			snapshot, err := client.ReadAlone(ctx, query)
			if err != nil {
				yield(kv.Pair{}, err)
				return
			}
			page = snapshot.Results[0]
		}
	}
}
