# A trade unlike a transaction

**Found by** a model that tested trades from outside.

| how it showed | the cause | the fix | the story |
|---|---|---|---|
| The decider's condition failed, and the answer was another part's `not_an_integer`. | The first error to arrive became the result. | An action's error waits for the other parts, and the decider tests its own first. It needs level 3, and such a refusal now waits for the slowest part. | `a_trade_answers_as_one_transaction_on_the_same_keys_does` |
| A trade with an ID from next year was refused, and its holders could not retire until then. | The release that followed passed the test for such IDs, and was remembered. | A leader lets it pass only if it has that hold. | `a_trade_from_the_future_leaves_no_date_in_its_partitions` |
