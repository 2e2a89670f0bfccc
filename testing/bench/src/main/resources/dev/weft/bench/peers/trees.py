"""LightGBM with its defaults: trees.py LEARNED.parquet TESTED.parquet LABEL SEED.

It prints the AUC on the tested rows if the label is a boolean, and otherwise the RMSE. Text columns are categories.
"""
import sys

import lightgbm
import pandas


def main(learned_file, tested_file, label, seed):
    learned = pandas.read_parquet(learned_file)
    rows = pandas.concat([learned, pandas.read_parquet(tested_file)], ignore_index=True)
    labels = rows.pop(label)
    rows = rows.astype({name: "category" for name in rows if not pandas.api.types.is_numeric_dtype(rows[name])})
    objective, metric = ("binary", "auc") if labels.dtype == bool else ("regression", "rmse")
    split = len(learned)
    training = lightgbm.Dataset(rows[:split], labels[:split])
    model = lightgbm.train(
        {"objective": objective, "metric": metric, "seed": int(seed), "verbose": -1, "num_threads": 1},
        training,
        valid_sets=[training.create_valid(rows[split:], labels[split:])],
    )
    print(model.best_score["valid_0"][metric])


main(*sys.argv[1:])
