# A newline after a gzip body failed the document

**Found by** an independent test of the fixes, run by a model. No release had this bug.

**Cause.** [The strict decoder](failed-document-labelled-complete.md) takes any byte after a member for the start of another.

**Fix.** `ContentDecoder` ends after a member that only whitespace and zeros follow. Any other byte may be a cut member, and still fails. A first attempt used
`Character.isWhitespace`, which accepts 0x1f, the first byte of a member; `readsGzipMembersOnlyIfAllAreIntact` showed that.

**Cost.** None known. A header whose extra field has no subfields still fails: RFC 1952 prescribes them, and the library has no option to skip the field.

**Test.** `ResponseHandlingTest.ignoresWhitespaceAndZerosAfterLastGzipMember`.
