# An OpenSearch import ran the index's default search pipeline

**Found by** the model-run test of clients.

**Symptom** With `collapse`, 8 of 20 documents were imported. With `rename_field`, all lost their denials. The exit code was 0.

**Cause** OpenSearch applies `index.search.default_pipeline` to every page.

**Fix** The import stops at an index with that setting, which it reads at its start and after each shard.
`search_pipeline=_none` was rejected: a `filter_query` can be a permission filter, and the import's user may not read the pipeline's definition.

**Test** `opensearch.TestIndexWithADefaultSearchPipelineIsRefused`, and the case of this name.

**Cost** A harmless pipeline must be switched off for the import too.
