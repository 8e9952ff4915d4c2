package handle

import "duplexfs.dev/duplexfs/internal/api/protocol"

// DescribeDeferredAttributes returns the request that makes those changes of mask that the next save would make.
func (h *Handle) DescribeDeferredAttributes(mask protocol.AttributeMask) *protocol.SetAttributesRequest {
	request := &protocol.SetAttributesRequest{Mask: mask & h.deferred.mask, Attributes: h.deferred.values}
	if mask&protocol.SetModifyTime != 0 && h.isTimeExplicit {
		request.Mask, request.Attributes.ModifyTime = request.Mask|protocol.SetModifyTime, h.modifyTime
	}
	return request
}

// ForgetDeferredAttributes follows the success of the request of DescribeDeferredAttributes.
func (h *Handle) ForgetDeferredAttributes(mask protocol.AttributeMask) { h.deferred.mask &^= mask }
