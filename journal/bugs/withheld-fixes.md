# Fixes that are written but not applied

The source and the tests are those of cb78fe0d, the last commit on which the full CI passed. The fixes of
`guards-query-blocks-issuer-keys`, `guards-client-credentials-not-shared`, `storage-hung-disks-expire-query` and
`documents-other-xml-fails-by-charset`, the partial fix of `storage-move-to-two-copies-stalls-rows`, and the version number 0.3.0
are in ad065b41. Their journal entries describe that commit. Reverting the commit that added this file restores them.
