package memstore

import (
	"slices"
	"time"
)

type lease struct {
	ttl    time.Duration
	expiry time.Time
}

func (s *Store) grantLease(ttl time.Duration) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastLeaseID++
	id := s.lastLeaseID
	s.leases[id] = &lease{ttl, time.Now().Add(ttl)}
	time.AfterFunc(ttl, func() { s.expireLease(id) })
	return id
}

func (s *Store) renewLease(id int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if l := s.leases[id]; l != nil {
		l.expiry = time.Now().Add(l.ttl)
	}
}

func (s *Store) expireLease(id int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if l := s.leases[id]; l != nil && time.Now().Before(l.expiry) {
		time.AfterFunc(time.Until(l.expiry), func() { s.expireLease(id) })
	} else {
		s.deleteLease(id)
	}
}

// GetLeaseAge returns the time since the last renewal of a lease.
func (s *Store) GetLeaseAge(id int64) (age time.Duration, exists bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if l := s.leases[id]; l != nil {
		return l.ttl - time.Until(l.expiry), true
	}
	return 0, false
}

// RevokeLease deletes a lease and its keys.
func (s *Store) RevokeLease(id int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.deleteLease(id)
}

func (s *Store) deleteLease(id int64) {
	if s.leases[id] == nil {
		return
	}
	delete(s.leases, id)
	for _, pair := range slices.Clone(s.pairs) {
		if pair.Lease == id {
			s.deleteRange(pair.Key, nil)
		}
	}
	s.commit()
}
