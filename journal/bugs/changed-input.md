# Input was changed silently

**Found by** independent tests of the clients and of values, run by models: `clients-cli-locale`, `clients-cli-options-misread`, `values-input-text-changed`.

**Symptom.** The answer was empty and `complete`.

| Input | Cause | Fix | Test |
| --- | --- | --- | --- |
| A non-ASCII argument under a locale that is not installed | The launcher looked at the locale's name | It asks `locale charmap` | `LauncherTest` |
| `--parameter class=ex:Person` | Jena's built-in `ex:` | The query's prefixes | `RemoteQueryCommandTest` |
| `LTQ_SEED=A,B` | One URL | A variable or file is split at each comma before a scheme | `SettingsProviderTest` |
| `$` in a variable or file | Picocli interpolates default values | It is escaped | `SettingsProviderTest` |
| Raw UTF-8 in a URL, a form's `charset` | The bytes were decoded leniently as UTF-8, or not at all | Bytes first, then one strict decoding | `ParametersTest` of the server |
