"""The code of docs/using/python.md."""

import edgeward
from edgeward import add, integer_is, put


def main() -> None:
    client = edgeward.connect(site="paris", timeout=30)
    ada, bob = client.partition("local", "py-ada"), client.partition("local", "py-bob")

    ada.put("gold", "100")
    bought = ada.transact([add("gold", -30), put("item/lantern", "lit")], when=[integer_is("gold", ">=", 30)])
    if bought.applied:
        print("gold left:", bought.results[0].sum)
    for item in ada.items("item/"):
        print(item.key.decode(), "is", item.value.decode())

    try:
        ada.transact([add("gold", 5)], timeout=0.001)
    except edgeward.EdgewardError as error:
        if error.fate == "refused":
            raise
        ada.transact([add("gold", 5)], request_id=error.request_id)

    watch = bob.watch()
    purse = watch.restart()
    pay = ada.part([add("gold", -10)], when=[integer_is("gold", ">=", 10)])
    client.trade([pay, bob.part([add("gold", 10)])])
    purse.apply(next(iter(watch)))
    print("Bob has", purse.items[b"gold"].decode(), "and Ada", ada.snapshot().items[b"gold"].decode())

    with client.feed("py-bank", "analysts") as feed:
        for record in feed:
            print(record.partition.decode(), [(edit.key, edit.value) for edit in record.edits])
            break


main()
