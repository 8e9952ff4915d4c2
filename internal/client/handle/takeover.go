package handle

// FinishDecoding implements objectgraph.Finisher. A pointer to a part of another object is decoded as a copy.
func (p *preview) FinishDecoding() {
	if p.writer != nil {
		p.shown = &p.writer.draft
	}
}
