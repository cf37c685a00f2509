# A whole float32 can be stored as a shorter decimal

**Found by** an independent model-run test of the clients.

**Symptom.** The float32 74448896 is stored as 74448900, also in an `integer` attribute. That affects 40 of the first 1,024 multiples of 2^20.

**Cause.** Both integers have the same float32. The client takes the shortest decimal if it has at most 6 digits, as 0695b4c documents.

**State.** Open. The value does not tell which integer was meant. Always keeping every digit would store the float32 of 10^11 as 99999997952, and break
the filters of programs that follow the released manual. A refusal for `integer` attributes alone needs the schema in every upsert, and was not tried.

[Exact values](exact-values.md) later fixed this; see `tests/python_client/test_exact_values.py`.
