// Package enrollment owns the life cycle of certificates: join tokens, issuance, renewal, revocation
// and rotation of the certificate authority. Its state, with the authority's key, lives on the system shard.
package enrollment

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strconv"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	tableTokens  = 0x12 // token id: tokenRecord
	tableHolders = 0x13 // key id: Holder
)

var (
	authorityKey  = []byte{0x11}
	lastNodeIDKey = []byte{0x14}
)

var (
	// ReadInventory lists every holder.
	ReadInventory = statemachine.NewQuery[wire.Empty, Inventory](30, "enrollment.read_inventory")
	// Revoke revokes certificates on every node, and returns their holders.
	Revoke = statemachine.NewCommand[RevokeRequest, Inventory](31, "enrollment.revoke")
	// RevokeTokens invalidates every join token.
	RevokeTokens = statemachine.NewCommand[wire.Empty, wire.Empty](32, "enrollment.revoke_tokens")

	importAuthority = statemachine.NewCommand[authorityRecord, wire.Empty](33, "enrollment.import_authority")
	addToken        = statemachine.NewCommand[tokenRecord, wire.Empty](34, "enrollment.add_token")
	redeemToken     = statemachine.NewCommand[joinRequest, Holder](35, "enrollment.redeem_token")
	updateHolder    = statemachine.NewCommand[Holder, wire.Empty](36, "enrollment.update_holder")
	advancePhase    = statemachine.NewCommand[rotation, wire.Empty](37, "enrollment.advance_phase")
)

// Register adds the operations of this package to registry.
func Register(registry *statemachine.Registry) {
	ReadInventory.Handle(registry, readInventory)
	Revoke.Handle(registry, applyRevoke)
	RevokeTokens.Handle(registry, func(txn *statemachine.Txn, _ *wire.Empty) (*wire.Empty, error) {
		deleteTokens(txn, func(*tokenRecord) bool { return true })
		return nil, nil
	})
	importAuthority.Handle(registry, applyImportAuthority)
	addToken.Handle(registry, applyAddToken)
	redeemToken.Handle(registry, applyRedeemToken)
	updateHolder.Handle(registry, applyUpdateHolder)
	advancePhase.Handle(registry, applyAdvancePhase)
}

func hashToID(data []byte) string {
	hash := sha256.Sum256(data)
	return hex.EncodeToString(hash[:])
}

func makeKey(table byte, id string) []byte { return append(kv.MakeKey(table), id...) }

func getUnixTime(txn *statemachine.Txn) int64 { return txn.Time / int64(time.Second) }

func listRecords[T any](reader kv.Reader, table byte) []T {
	var records []T
	kv.ScanPrefix(reader, []byte{table}, func(_, value []byte) bool {
		records = append(records, *kv.DecodeRecord[T](value))
		return true
	})
	return records
}

// GetExpiry returns when the newest certificate of h expires, in Unix seconds.
func (h *Holder) GetExpiry() int64 {
	var expiry int64
	for _, certificate := range h.Certificates {
		expiry = max(expiry, certificate.NotAfter)
	}
	return expiry
}

// IsValid reports whether h can connect at now, in Unix seconds.
func (h *Holder) IsValid(now int64) bool { return !h.IsRevoked && h.GetExpiry() > now }

func (h *Holder) hasSerial(serial string) bool {
	return slices.ContainsFunc(h.Certificates, func(certificate membership.Revocation) bool {
		return certificate.Serial == serial
	})
}

func readInventory(view *statemachine.View, _ *wire.Empty) (*Inventory, error) {
	inventory := &Inventory{Holders: listRecords[Holder](view, tableHolders)}
	topology := membership.LoadTopology(view)
	for index, holder := range inventory.Holders {
		if member := topology.GetMember(holder.Grant.NodeID); member != nil && member.State == membership.StateRemoved {
			inventory.Holders[index].IsRevoked = true
		}
	}
	slices.SortFunc(inventory.Holders, func(a, b Holder) int {
		return cmp.Or(cmp.Compare(a.Grant.Role, b.Grant.Role), cmp.Compare(a.Grant.NodeID, b.Grant.NodeID),
			cmp.Compare(a.Grant.Name, b.Grant.Name))
	})
	if authority := kv.GetRecord[authorityRecord](view, authorityKey); authority != nil {
		inventory.PhaseNumber, inventory.Phase = authority.PhaseNumber, authority.Phase
	}
	return inventory, nil
}

func applyImportAuthority(txn *statemachine.Txn, request *authorityRecord) (*wire.Empty, error) {
	if txn.Get(authorityKey) == nil {
		kv.SetRecord(txn, authorityKey, &authorityRecord{PhaseNumber: 1, Current: request.Current})
	}
	return nil, nil
}

func deleteTokens(txn *statemachine.Txn, matches func(*tokenRecord) bool) {
	for _, token := range listRecords[tokenRecord](txn, tableTokens) {
		if matches(&token) {
			txn.Delete(makeKey(tableTokens, token.ID))
		}
	}
}

func applyAddToken(txn *statemachine.Txn, token *tokenRecord) (*wire.Empty, error) {
	deleteTokens(txn, func(other *tokenRecord) bool { return other.ExpiresAt <= getUnixTime(txn) })
	if txn.ClusterVersion < 3 { // Replicas of version 2 do not store it.
		token.Creator = Grant{}
	}
	if key := makeKey(tableTokens, token.ID); txn.Get(key) == nil {
		kv.SetRecord(txn, key, token)
	}
	return nil, nil
}

// applyRedeemToken creates the holder of a public key. Repeating it for that key uses the token once.
func applyRedeemToken(txn *statemachine.Txn, request *joinRequest) (*Holder, error) {
	token := kv.GetRecord[tokenRecord](txn, makeKey(tableTokens, request.Secret))
	if token == nil || token.ExpiresAt <= getUnixTime(txn) {
		return nil, errInvalidToken
	}
	if creator := membership.LoadTopology(txn).GetMember(token.Creator.NodeID); creator != nil &&
		creator.State == membership.StateRemoved {
		return nil, status.Errorf(status.PermissionDenied,
			"the token is revoked because gateway %d, which created it, was removed", creator.ID)
	}
	keyID := hashToID(request.PublicKey)
	if existing := kv.GetRecord[Holder](txn, makeKey(tableHolders, keyID)); existing != nil {
		return existing, nil
	}
	if token.RemainingUses <= 0 {
		return nil, status.Errorf(status.PermissionDenied, "the token has already been used")
	}
	holder := &Holder{KeyID: keyID, Grant: token.Grant}
	if grant := &holder.Grant; grant.Role == pki.RoleNode {
		members := membership.LoadTopology(txn).Members
		grant.NodeID = kv.GetUint64(txn, lastNodeIDKey) + 1
		if len(members) > 0 {
			grant.NodeID = max(grant.NodeID, members[len(members)-1].ID+1)
		}
		grant.Name = GetNodeName(grant.NodeID)
		kv.SetUint64(txn, lastNodeIDKey, grant.NodeID)
	} else if grant.Name == "" {
		if err := checkNameIsFree(txn, request.Name); err != nil {
			return nil, err
		}
		grant.Name = request.Name
	}
	token.RemainingUses--
	kv.SetRecord(txn, makeKey(tableTokens, token.ID), token)
	kv.SetRecord(txn, makeKey(tableHolders, keyID), holder)
	return holder, nil
}

// GetNodeName returns the certificate name of a gateway.
func GetNodeName(id membership.NodeID) string { return "gateway-" + strconv.FormatUint(id, 10) }

func checkNameIsFree(txn *statemachine.Txn, name string) error {
	if err := validateName(name); err != nil {
		return err
	}
	for _, other := range listRecords[Holder](txn, tableHolders) {
		if other.Grant.Name == name && other.IsValid(getUnixTime(txn)) {
			return status.Errorf(status.AlreadyExists,
				"the name %q has a valid certificate: revoke it, or join with another --name", name)
		}
	}
	return nil
}

// applyUpdateHolder adds certificates and a phase number to a holder. It fails for a revoked holder,
// so a renewal that races with a revocation cannot escape it.
func applyUpdateHolder(txn *statemachine.Txn, update *Holder) (*wire.Empty, error) {
	key := makeKey(tableHolders, update.KeyID)
	holder := cmp.Or(kv.GetRecord[Holder](txn, key), &Holder{KeyID: update.KeyID, Grant: update.Grant})
	topology := membership.LoadTopology(txn)
	for _, certificate := range update.Certificates {
		if holder.IsRevoked || topology.IsRevoked(certificate.Serial) {
			return nil, status.Errorf(status.PermissionDenied, "the certificate of %s is revoked", holder.Grant.Name)
		}
		if !holder.hasSerial(certificate.Serial) {
			holder.Certificates = append(holder.Certificates, certificate)
		}
	}
	holder.Certificates = dropExpired(txn, holder.Certificates)
	holder.PhaseNumber = max(holder.PhaseNumber, update.PhaseNumber)
	kv.SetRecord(txn, key, holder)
	return nil, nil
}

// dropExpired keeps entries for a year after their expiry, so that a wrong clock cannot undo a revocation.
func dropExpired(txn *statemachine.Txn, entries []membership.Revocation) []membership.Revocation {
	cutoff := getUnixTime(txn) - int64(pki.DefaultValidity/time.Second)
	return slices.DeleteFunc(entries, func(entry membership.Revocation) bool {
		return entry.NotAfter != 0 && entry.NotAfter < cutoff
	})
}

func applyRevoke(txn *statemachine.Txn, request *RevokeRequest) (*Inventory, error) {
	holders := slices.DeleteFunc(listRecords[Holder](txn, tableHolders), func(holder Holder) bool {
		return (request.Name == "" || holder.Grant.Name != request.Name) && !holder.hasSerial(request.Serial)
	})
	if len(holders) == 0 && request.Serial == "" {
		return nil, status.Errorf(status.NotFound, "no certificate has the name %q", request.Name)
	}
	_, err := membership.UpdateTopology(txn, func(topology *membership.Topology) error {
		for _, holder := range holders {
			if member := topology.GetMember(holder.Grant.NodeID); member != nil && member.State != membership.StateRemoved {
				return status.Errorf(status.InvalidArgument, "%s is a member of the cluster: run duplexfs node remove %d",
					holder.Grant.Name, member.ID)
			}
			for _, certificate := range holder.Certificates {
				topology.AddRevocation(certificate)
			}
		}
		if request.Serial != "" {
			topology.AddRevocation(membership.Revocation{Serial: request.Serial})
		}
		topology.Revocations = dropExpired(txn, topology.Revocations)
		return nil
	})
	if err != nil {
		return nil, err
	}
	for index := range holders {
		holders[index].IsRevoked = true
		revoked := &holders[index].Grant
		deleteTokens(txn, func(token *tokenRecord) bool {
			return token.Creator.Role == revoked.Role && token.Creator.Name == revoked.Name
		})
		kv.SetRecord(txn, makeKey(tableHolders, holders[index].KeyID), &holders[index])
	}
	return &Inventory{Holders: holders}, nil
}

func applyAdvancePhase(txn *statemachine.Txn, request *rotation) (*wire.Empty, error) {
	authority := kv.GetRecord[authorityRecord](txn, authorityKey)
	if authority == nil || authority.PhaseNumber != request.PhaseNumber {
		return nil, nil
	}
	switch authority.Phase {
	case PhaseStable:
		authority.Phase, authority.Next = PhaseTrusting, request.Next
	case PhaseTrusting:
		authority.Phase = PhaseSigning
	case PhaseSigning:
		if _, err := membership.UpdateTopology(txn, func(topology *membership.Topology) error {
			topology.AddRevocation(request.Retired)
			return nil
		}); err != nil {
			return nil, err
		}
		authority.Phase, authority.Current, authority.Next = PhaseStable, authority.Next, nil
	}
	authority.PhaseNumber++
	kv.SetRecord(txn, authorityKey, authority)
	deleteTokens(txn, func(*tokenRecord) bool { return true }) // they pin the old authority
	return nil, nil
}
