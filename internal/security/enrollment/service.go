package enrollment

import (
	"bytes"
	"context"
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"log/slog"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// These methods go to the leader of the system shard, except joinMethod, which any node forwards.
var (
	// CreateToken returns a new join token.
	CreateToken = rpc.NewMethod[TokenRequest, TokenReply](60, "enrollment.create_token")

	rotateMethod      = rpc.NewMethod[RotateRequest, wire.Empty](61, "enrollment.rotate")
	renewMethod       = rpc.NewMethod[renewRequest, certificateReply](62, "enrollment.renew")
	joinMethod        = rpc.NewMethod[joinRequest, certificateReply](63, "enrollment.join")
	forwardJoinMethod = rpc.NewMethod[joinRequest, certificateReply](64, "enrollment.forward_join")
)

type service struct {
	node     *shard.Node
	settings map[string]string
	cached   atomic.Pointer[authorities]
}

// authorities is a parsed authorityRecord.
type authorities struct {
	phaseNumber     uint64
	phase           Phase
	current, signer *pki.Authority
	trustedPEM      []byte
}

// Serve adds the operations and methods of this package to node, before it runs. settings holds the
// configuration keys that a joining gateway copies.
func Serve(node *shard.Node, settings map[string]string) {
	const operators = pki.RoleNode | pki.RoleAdmin
	s := &service{node: node, settings: settings}
	Register(node.Config().Registry)
	handleOnLeader(s, CreateToken, operators, s.createToken)
	handleOnLeader(s, exportMethod, operators, exportAuthority)
	handleOnLeader(s, rotateMethod, operators, s.rotateAuthority)
	handleOnLeader(s, renewMethod, operators|pki.RoleHost|pki.RoleViewer, s.renewCertificate)
	handleOnLeader(s, forwardJoinMethod, pki.RoleNode, s.enrollHolder)
	rpc.Handle(node.Mux(), joinMethod, pki.RoleAnonymous,
		func(ctx context.Context, _ *rpc.Conn, request *joinRequest) (*certificateReply, error) {
			return membership.CallShard(ctx, node.Router(), statemachine.SystemShard, forwardJoinMethod, request)
		})
}

// call is one request on the leader of the system shard.
type call struct {
	*authorities
	conn   *rpc.Conn
	leader *shard.Leader
}

func handleOnLeader[Request, Response any](s *service, method rpc.Method[Request, Response], roles pki.Role,
	serve func(context.Context, call, *Request) (*Response, error)) {
	rpc.Handle(s.node.Mux(), method, roles,
		func(ctx context.Context, conn *rpc.Conn, request *Request) (*Response, error) {
			leader, err := s.node.GetLeader(statemachine.SystemShard)
			if err != nil {
				return nil, err
			}
			loaded, err := s.loadAuthorities(ctx, leader)
			if err != nil {
				return nil, err
			}
			return serve(ctx, call{loaded, conn, leader}, request)
		})
}

func readRecord[T any](ctx context.Context, leader *shard.Leader, key []byte) (record *T, err error) {
	err = leader.Read(ctx, func(view *statemachine.View) { record = kv.GetRecord[T](view, key) })
	return record, err
}

// loadAuthorities reads the state directly: no query returns the private keys. If the cluster has no
// authority yet, it adopts the one in this node's TLS directory.
func (s *service) loadAuthorities(ctx context.Context, leader *shard.Leader) (*authorities, error) {
	record, err := readRecord[authorityRecord](ctx, leader, authorityKey)
	if err != nil {
		return nil, err
	}
	if record == nil {
		if err := s.importLocalAuthority(ctx, leader); err != nil {
			return nil, err
		}
		return s.loadAuthorities(ctx, leader)
	}
	if cached := s.cached.Load(); cached != nil && cached.phaseNumber == record.PhaseNumber {
		return cached, nil
	}
	current, err := pki.ParseAuthority(record.Current)
	if err != nil {
		return nil, err
	}
	loaded := &authorities{record.PhaseNumber, record.Phase, current, current, pki.EncodeCertificate(current.Certificate)}
	if record.Phase != PhaseStable {
		next, err := pki.ParseAuthority(record.Next)
		if err != nil {
			return nil, err
		}
		loaded.trustedPEM = append(loaded.trustedPEM, pki.EncodeCertificate(next.Certificate)...)
		if record.Phase == PhaseSigning {
			loaded.signer = next
		}
	}
	s.cached.Store(loaded)
	return loaded, nil
}

func (s *service) importLocalAuthority(ctx context.Context, leader *shard.Leader) error {
	authority, err := pki.LoadAuthority(s.node.Config().TLSDirectory)
	if err != nil {
		return status.Errorf(status.Unsupported, "the cluster does not hold the key of its certificate authority: %v", err)
	}
	encoded, err := authority.Encode()
	if err == nil {
		_, err = importAuthority.Call(ctx, leader, statemachine.SystemShard, &authorityRecord{Current: encoded})
	}
	return err
}

func (s *service) createToken(ctx context.Context, c call, request *TokenRequest) (*TokenReply, error) {
	grant := request.Grant
	if err := grant.Normalize(); err != nil {
		return nil, err
	}
	switch {
	case request.UseCount < 1 || request.LifetimeSeconds < 1:
		return nil, status.Errorf(status.InvalidArgument, "--uses %d and --ttl %ds must be positive", request.UseCount,
			request.LifetimeSeconds)
	case grant.Name != "" && (grant.Role == pki.RoleNode || request.UseCount > 1):
		return nil, status.Errorf(status.InvalidArgument, "--name needs role host, admin or viewer, and --uses 1")
	case c.phase != PhaseStable:
		return nil, status.Errorf(status.InvalidArgument,
			"the certificate authority is being rotated: complete duplexfs certificate rotate-ca first")
	}
	token := &Token{Role: grant.Role, authority: pki.GetFingerprint(c.current.Certificate)}
	_, _ = rand.Read(token.secret[:]) // never fails
	identity := c.conn.Identity()
	// A revocation deletes only the tokens of known holders, and one from an earlier site can be unknown.
	if identity.Role == pki.RoleAdmin && s.node.Router().Topology().Site != 0 {
		_, err := updateHolder.Call(ctx, c.leader, statemachine.SystemShard, describeHolder(identity, c.conn.Certificate()))
		if err != nil {
			return nil, err
		}
	}
	creator := Grant{Role: identity.Role, Name: identity.Name, NodeID: identity.NodeID}
	record := &tokenRecord{
		hashToID(token.secret[:]), grant, request.UseCount, time.Now().Unix() + request.LifetimeSeconds, creator,
	}
	if _, err := addToken.Call(ctx, c.leader, statemachine.SystemShard, record); err != nil {
		return nil, err
	}
	slog.Info("join token created", "audit", true, "by", c.conn.Identity().Name, "role", grant.Role.String(),
		"uses", request.UseCount)
	return &TokenReply{token.encode()}, nil
}

func (s *service) enrollHolder(ctx context.Context, c call, request *joinRequest) (*certificateReply, error) {
	// This read keeps a peer without a token from writing to the log.
	tokenID := hashToID([]byte(request.Secret))
	if token, err := readRecord[tokenRecord](ctx, c.leader, makeKey(tableTokens, tokenID)); err != nil {
		return nil, err
	} else if token == nil {
		return nil, errInvalidToken
	}
	publicKey, err := x509.ParsePKIXPublicKey(request.PublicKey)
	if err != nil {
		return nil, status.Errorf(status.InvalidArgument, "public key: %v", err)
	}
	holder, err := redeemToken.Call(ctx, c.leader, statemachine.SystemShard, &joinRequest{
		tokenID, request.Name, request.PublicKey,
	})
	if err != nil {
		return nil, err
	}
	reply, err := c.issueCertificate(ctx, &Holder{
		KeyID: holder.KeyID, Grant: holder.Grant, PhaseNumber: c.phaseNumber,
	}, publicKey)
	if err != nil {
		return nil, err
	}
	topology := s.node.Router().Topology()
	for _, id := range topology.ListNodes() {
		reply.Addresses = append(reply.Addresses, topology.GetMember(id).Address)
	}
	if holder.Grant.Role == pki.RoleNode {
		reply.Settings = s.settings
	}
	return reply, nil
}

// issueCertificate signs a certificate and records it in update before it is released.
func (c call) issueCertificate(
	ctx context.Context, update *Holder, publicKey crypto.PublicKey,
) (*certificateReply, error) {
	certificate, err := c.signer.SignKey(update.Grant.Identity(), publicKey, update.Grant.Validity())
	if err != nil {
		return nil, err
	}
	issued := describeCertificate(certificate)
	update.Certificates = append(update.Certificates, issued)
	if _, err := updateHolder.Call(ctx, c.leader, statemachine.SystemShard, update); err != nil {
		return nil, err
	}
	slog.Info("certificate issued", "audit", true, "name", update.Grant.Name, "role", update.Grant.Role.String(),
		"serial", issued.Serial)
	return &certificateReply{AuthorityPEM: c.trustedPEM, CertificatePEM: pki.EncodeCertificate(certificate)}, nil
}

func describeCertificate(certificate *x509.Certificate) membership.Revocation {
	return membership.Revocation{Serial: certificate.SerialNumber.Text(16), NotAfter: certificate.NotAfter.Unix()}
}

func describeHolder(identity pki.Identity, verified *x509.Certificate) *Holder {
	return &Holder{
		KeyID: hashToID(verified.RawSubjectPublicKeyInfo),
		Grant: Grant{identity.Role, identity.Name, identity.NodeID, identity.Prefix, identity.ReadOnly, identity.RootSquash,
			int64(pki.GetValidity(verified) / time.Second)},
		Certificates: []membership.Revocation{describeCertificate(verified)},
	}
}

// renewCertificate brings a holder's files up to date. Identity and key come from the connection's
// verified certificate. The one in the request, which can be newer, only decides whether renewal is due.
func (s *service) renewCertificate(ctx context.Context, c call, request *renewRequest) (*certificateReply, error) {
	verified, identity := c.conn.Certificate(), c.conn.Identity()
	if c.conn.IsLocal() {
		verified = s.node.Credentials().Certificate().Leaf
	}
	stored, err := x509.ParseCertificate(request.CertificateDER)
	if err != nil {
		return nil, status.Errorf(status.InvalidArgument, "certificate: %v", err)
	}
	if !bytes.Equal(stored.RawSubjectPublicKeyInfo, verified.RawSubjectPublicKeyInfo) {
		if !c.conn.IsLocal() {
			c.conn.Close()
		}
		return nil, status.Errorf(status.Unavailable, "the key of %s has changed since it connected", identity.Name)
	}
	update := describeHolder(identity, verified)
	holder, err := readRecord[Holder](ctx, c.leader, makeKey(tableHolders, update.KeyID))
	if err != nil {
		return nil, err
	}
	// a stolen key of the old authority must not yield a certificate of the next
	if holder == nil && c.phase != PhaseStable {
		return nil, status.Errorf(status.PermissionDenied,
			"%s was unknown when the rotation of the certificate authority began", identity.Name)
	}
	if holder != nil {
		update.Grant = holder.Grant
	}
	isSignerOutdated := !bytes.Equal(stored.RawIssuer, c.signer.Certificate.RawSubject)
	if request.IsForced || isSignerOutdated || time.Until(stored.NotAfter) < update.Grant.Validity()/3 {
		if request.IsReadOnly { // The inventory would have the expiry of a certificate that nobody holds.
			return nil, status.Errorf(status.PermissionDenied,
				"the TLS directory of %s is not writable, so its certificate still expires at %s", identity.Name,
				stored.NotAfter.Format(time.RFC3339))
		}
		if holder != nil && countRecentCertificates(holder) >= maxRenewalsPerHour {
			return nil, status.Errorf(status.PermissionDenied, "%s has renewed its certificate %d times within an hour",
				identity.Name, maxRenewalsPerHour)
		}
		return c.issueCertificate(ctx, update, verified.PublicKey)
	}
	reply := &certificateReply{AuthorityPEM: c.trustedPEM}
	if bytes.Equal(request.AuthorityPEM, c.trustedPEM) {
		reply.AuthorityPEM, update.PhaseNumber = nil, c.phaseNumber
	}
	if holder == nil || holder.PhaseNumber < update.PhaseNumber {
		_, err = updateHolder.Call(ctx, c.leader, statemachine.SystemShard, update)
	}
	return reply, err
}

// maxRenewalsPerHour bounds the growth of one holder's record.
const maxRenewalsPerHour = 20

func countRecentCertificates(holder *Holder) int {
	count := 0
	for _, certificate := range holder.Certificates {
		if time.Since(time.Unix(certificate.NotAfter-holder.Grant.ValiditySeconds, 0)) < time.Hour {
			count++
		}
	}
	return count
}

func (s *service) rotateAuthority(ctx context.Context, c call, request *RotateRequest) (*wire.Empty, error) {
	if request.PhaseNumber != c.phaseNumber {
		return nil, nil
	}
	retired := c.current.Certificate
	step := &rotation{
		PhaseNumber: c.phaseNumber,
		Retired:     membership.Revocation{Serial: retired.Subject.CommonName, NotAfter: retired.NotAfter.Unix()},
	}
	if c.phase == PhaseStable {
		next, err := pki.NewAuthority()
		if err != nil {
			return nil, err
		}
		if step.Next, err = next.Encode(); err != nil {
			return nil, err
		}
	}
	slog.Info("certificate authority rotation advanced", "audit", true, "by", c.conn.Identity().Name,
		"generation", c.phaseNumber+1)
	return advancePhase.Call(ctx, c.leader, statemachine.SystemShard, step)
}
