# The recall suite with the probe rule

One run of `bench/measure_recall.py` at commit `54217a7`, with the real embeddings. [earlier-benchmarks.md](earlier-benchmarks.md#recall-of-default-searches) has the method,
and [probe-rule.md](probe-rule.md) the design. Earlier runs during the design failed 1 to 3 cases, all under `dot`: profiles on text (0.914 to 0.948),
deleted categories (0.919), and `embedding` at `k` = 1 (0.924).

| Case | Recall | Scanned rows | Share | nprobe | Constant nprobe | Its share |
| --- | --- | --- | --- | --- | --- | --- |
| catalog/l2/unseen/k=10 | 0.988 ± 0.002 | 12,840 | 12.8% | 37.8 | 25 of 316 | 8.6% |
| catalog/l2/unseen/k=50 | 0.985 ± 0.001 | 16,135 | 16.1% | 47.4 | 33 of 316 | 11.3% |
| catalog/l2/profiles/k=50 | 0.998 ± 0.000 | 50,141 | 50.1% | 138.6 | 44 of 316 | 17.6% |
| catalog/l2/unseen/independent-2%/k=50 | 0.998 ± 0.000 | 1,934 | 97.6% | 308.2 | 100 of 316 | 33.5% |
| catalog/l2/unseen/k=1 | 0.994 ± 0.003 | 9,690 | 9.7% | 28.6 | 16 of 316 | 5.5% |
| catalog/l2/unseen/k=200 | 0.989 ± 0.000 | 25,058 | 25.1% | 73.7 | 44 of 316 | 15.1% |
| catalog/l2/unseen/k=1000 | 0.991 ± 0.000 | 38,284 | 38.3% | 113.8 | 68 of 316 | 23.1% |
| catalog/l2/unseen/k=10000 | 0.985 ± 0.001 | 61,150 | 61.1% | 182.8 | 141 of 316 | 47.6% |
| catalog/cosine/unseen/k=10 | 0.989 ± 0.002 | 11,139 | 11.1% | 35.0 | 22 of 316 | 7.1% |
| catalog/cosine/unseen/k=50 | 0.985 ± 0.001 | 13,723 | 13.7% | 43.1 | 30 of 316 | 9.6% |
| catalog/cosine/profiles/k=50 | 0.997 ± 0.000 | 70,709 | 70.7% | 223.5 | 112 of 316 | 35.7% |
| catalog/cosine/unseen/independent-2%/k=50 | 0.998 ± 0.000 | 1,949 | 98.4% | 310.9 | 84 of 316 | 26.7% |
| catalog/cosine/unseen/k=1 | 0.984 ± 0.006 | 9,115 | 9.1% | 28.6 | 16 of 316 | 5.2% |
| catalog/cosine/unseen/k=200 | 0.991 ± 0.000 | 22,268 | 22.3% | 70.1 | 41 of 316 | 13.2% |
| catalog/cosine/unseen/k=1000 | 0.993 ± 0.000 | 34,911 | 34.9% | 110.5 | 60 of 316 | 19.1% |
| catalog/cosine/unseen/k=10000 | 0.991 ± 0.001 | 61,369 | 61.4% | 194.3 | 137 of 316 | 43.5% |
| catalog/dot/unseen/k=10 | 0.995 ± 0.001 | 13,596 | 13.6% | 78.7 | 37 of 316 | 6.0% |
| catalog/dot/unseen/k=50 | 0.988 ± 0.001 | 14,319 | 14.3% | 81.9 | 49 of 316 | 8.4% |
| catalog/dot/profiles/k=50 | 0.989 ± 0.001 | 23,220 | 23.2% | 127.7 | 76 of 316 | 11.9% |
| catalog/dot/unseen/independent-2%/k=50 | 0.999 ± 0.000 | 1,944 | 98.1% | 311.9 | 110 of 316 | 23.3% |
| catalog/dot/unseen/k=1 | 1.000 ± 0.000 | 15,045 | 15.0% | 84.8 | 23 of 316 | 3.5% |
| catalog/dot/unseen/k=200 | 0.993 ± 0.000 | 21,240 | 21.2% | 111.1 | 60 of 316 | 10.8% |
| catalog/dot/unseen/k=1000 | 0.995 ± 0.000 | 30,883 | 30.9% | 147.6 | 88 of 316 | 17.3% |
| catalog/dot/unseen/k=10000 | 0.995 ± 0.000 | 58,698 | 58.7% | 233.0 | 164 of 316 | 37.9% |
| catalog-relisted/l2/unseen/k=10 | 0.985 ± 0.005 | 15,034 | 15.0% | 41.1 | 22 of 316 | 8.3% |
| catalog-relisted/l2/unseen/k=50 | 0.992 ± 0.004 | 18,355 | 18.4% | 50.4 | 20 of 316 | 7.6% |
| catalog-relisted/l2/copies/k=10 | 1.000 ± 0.000 | 3,086 | 3.1% | 8.4 | 1 of 316 | 0.4% |
| catalog-relisted/l2/copies/k=50 | 1.000 ± 0.000 | 6,176 | 6.2% | 16.7 | 1 of 316 | 0.4% |
| catalog-relisted/l2/copies/k=200 | 0.994 ± 0.002 | 17,308 | 17.3% | 47.7 | 18 of 316 | 6.8% |
| catalog-relisted/cosine/unseen/k=10 | 0.997 ± 0.002 | 14,408 | 14.4% | 43.8 | 17 of 316 | 5.8% |
| catalog-relisted/cosine/unseen/k=50 | 0.997 ± 0.002 | 16,955 | 17.0% | 51.8 | 17 of 316 | 5.8% |
| catalog-relisted/cosine/copies/k=10 | 1.000 ± 0.000 | 2,526 | 2.5% | 7.6 | 1 of 316 | 0.4% |
| catalog-relisted/cosine/copies/k=50 | 1.000 ± 0.000 | 4,590 | 4.6% | 13.9 | 1 of 316 | 0.4% |
| catalog-relisted/cosine/copies/k=200 | 0.993 ± 0.002 | 13,167 | 13.2% | 40.4 | 17 of 316 | 5.7% |
| catalog-relisted/dot/unseen/k=10 | 0.999 ± 0.001 | 29,297 | 29.3% | 120.7 | 46 of 316 | 10.4% |
| catalog-relisted/dot/unseen/k=50 | 0.994 ± 0.001 | 29,712 | 29.7% | 122.4 | 66 of 316 | 15.5% |
| catalog-relisted/dot/copies/k=10 | 0.996 ± 0.001 | 24,457 | 24.5% | 102.6 | 41 of 316 | 9.2% |
| catalog-relisted/dot/copies/k=50 | 0.990 ± 0.001 | 25,175 | 25.2% | 105.6 | 58 of 316 | 13.4% |
| catalog-relisted/dot/copies/k=200 | 0.995 ± 0.000 | 37,884 | 37.9% | 153.0 | 83 of 316 | 20.0% |
| embedding/l2/unseen/k=10 | 0.984 ± 0.002 | 32,008 | 32.0% | 96.9 | 52 of 316 | 17.3% |
| embedding/l2/unseen/k=50 | 0.984 ± 0.001 | 40,469 | 40.5% | 121.0 | 71 of 316 | 24.2% |
| embedding/l2/profiles/k=50 | 0.995 ± 0.001 | 89,559 | 89.6% | 273.4 | 230 of 316 | 77.0% |
| embedding/l2/unseen/independent-2%/k=50 | 0.996 ± 0.001 | 1,902 | 96.0% | 302.0 | 180 of 316 | 60.9% |
| embedding/l2/unseen/k=1 | 0.988 ± 0.005 | 24,595 | 24.6% | 74.7 | 22 of 316 | 7.0% |
| embedding/l2/unseen/k=200 | 0.990 ± 0.001 | 57,359 | 57.4% | 172.8 | 94 of 316 | 32.6% |
| embedding/l2/unseen/k=1000 | 0.991 ± 0.000 | 72,870 | 72.9% | 224.4 | 145 of 316 | 50.1% |
| embedding/l2/unseen/k=10000 | 0.984 ± 0.002 | 84,528 | 84.5% | 263.4 | 221 of 316 | 73.0% |
| embedding/cosine/unseen/k=10 | 0.973 ± 0.003 | 20,753 | 20.8% | 66.3 | 51 of 316 | 16.5% |
| embedding/cosine/unseen/k=50 | 0.970 ± 0.002 | 26,132 | 26.1% | 82.4 | 69 of 316 | 22.6% |
| embedding/cosine/profiles/k=50 | 0.997 ± 0.000 | 83,613 | 83.6% | 257.1 | 166 of 316 | 56.9% |
| embedding/cosine/unseen/independent-2%/k=50 | 0.998 ± 0.001 | 1,948 | 98.3% | 310.9 | 185 of 316 | 60.3% |
| embedding/cosine/unseen/k=1 | 0.988 ± 0.005 | 17,659 | 17.7% | 56.4 | 26 of 316 | 8.1% |
| embedding/cosine/unseen/k=200 | 0.979 ± 0.001 | 41,359 | 41.4% | 128.7 | 99 of 316 | 32.9% |
| embedding/cosine/unseen/k=1000 | 0.986 ± 0.001 | 63,562 | 63.6% | 199.8 | 141 of 316 | 46.6% |
| embedding/cosine/unseen/k=10000 | 0.980 ± 0.002 | 80,498 | 80.5% | 252.4 | 231 of 316 | 74.6% |
| embedding/dot/unseen/k=10 | 0.981 ± 0.002 | 23,626 | 23.6% | 109.4 | 77 of 316 | 16.8% |
| embedding/dot/unseen/k=50 | 0.965 ± 0.001 | 23,198 | 23.2% | 106.9 | 98 of 316 | 22.0% |
| embedding/dot/profiles/k=50 | 0.966 ± 0.002 | 28,616 | 28.6% | 129.9 | 109 of 316 | 23.5% |
| embedding/dot/unseen/independent-2%/k=50 | 0.999 ± 0.000 | 1,958 | 98.8% | 313.4 | 156 of 316 | 39.0% |
| embedding/dot/unseen/k=1 | 0.990 ± 0.004 | 24,610 | 24.6% | 112.7 | 56 of 316 | 11.8% |
| embedding/dot/unseen/k=200 | 0.980 ± 0.001 | 35,439 | 35.4% | 150.5 | 116 of 316 | 26.8% |
| embedding/dot/unseen/k=1000 | 0.989 ± 0.001 | 51,105 | 51.1% | 201.3 | 155 of 316 | 38.0% |
| embedding/dot/unseen/k=10000 | 0.994 ± 0.001 | 72,735 | 72.7% | 260.7 | 219 of 316 | 58.6% |
| embedding-relisted/l2/unseen/k=10 | 0.991 ± 0.004 | 33,980 | 34.0% | 88.6 | 31 of 316 | 12.6% |
| embedding-relisted/l2/unseen/k=50 | 0.997 ± 0.002 | 40,923 | 40.9% | 107.2 | 31 of 316 | 12.6% |
| embedding-relisted/l2/copies/k=10 | 1.000 ± 0.000 | 3,701 | 3.7% | 9.3 | 1 of 316 | 0.4% |
| embedding-relisted/l2/copies/k=50 | 1.000 ± 0.000 | 10,734 | 10.7% | 27.6 | 1 of 316 | 0.4% |
| embedding-relisted/l2/copies/k=200 | 0.995 ± 0.001 | 37,956 | 38.0% | 100.9 | 30 of 316 | 12.3% |
| embedding-relisted/cosine/unseen/k=10 | 0.993 ± 0.003 | 26,642 | 26.7% | 74.8 | 28 of 316 | 10.6% |
| embedding-relisted/cosine/unseen/k=50 | 0.991 ± 0.004 | 31,701 | 31.7% | 89.2 | 28 of 316 | 10.6% |
| embedding-relisted/cosine/copies/k=10 | 1.000 ± 0.000 | 2,580 | 2.6% | 6.7 | 1 of 316 | 0.4% |
| embedding-relisted/cosine/copies/k=50 | 1.000 ± 0.000 | 5,315 | 5.3% | 14.2 | 1 of 316 | 0.4% |
| embedding-relisted/cosine/copies/k=200 | 0.989 ± 0.002 | 27,168 | 27.2% | 77.8 | 29 of 316 | 11.1% |
| embedding-relisted/dot/unseen/k=10 | 0.985 ± 0.002 | 51,162 | 51.2% | 159.1 | 103 of 316 | 30.8% |
| embedding-relisted/dot/unseen/k=50 | 0.976 ± 0.001 | 51,955 | 52.0% | 162.2 | 125 of 316 | 37.7% |
| embedding-relisted/dot/copies/k=10 | 0.997 ± 0.001 | 27,099 | 27.1% | 89.4 | 6 of 316 | 1.8% |
| embedding-relisted/dot/copies/k=50 | 0.983 ± 0.001 | 37,960 | 38.0% | 126.2 | 58 of 316 | 17.2% |
| embedding-relisted/dot/copies/k=200 | 0.976 ± 0.001 | 53,926 | 53.9% | 175.9 | 135 of 316 | 40.9% |
| pixels-relisted/l2/unseen/k=10 | 1.000 ± 0.000 | 4,174 | 4.2% | 11.9 | 5 of 316 | 1.9% |
| pixels-relisted/l2/unseen/k=50 | 1.000 ± 0.000 | 4,652 | 4.7% | 13.3 | 5 of 316 | 1.9% |
| pixels-relisted/l2/copies/k=10 | 0.995 ± 0.001 | 2,279 | 2.3% | 6.4 | 1 of 316 | 0.4% |
| pixels-relisted/l2/copies/k=50 | 0.998 ± 0.001 | 3,204 | 3.2% | 9.1 | 1 of 316 | 0.4% |
| pixels-relisted/l2/copies/k=200 | 1.000 ± 0.000 | 5,435 | 5.4% | 15.9 | 5 of 316 | 1.8% |
| close-copies/l2/unseen/k=10 | 0.986 ± 0.005 | 13,706 | 13.7% | 36.4 | 20 of 316 | 7.8% |
| close-copies/l2/unseen/k=50 | 0.994 ± 0.002 | 17,186 | 17.2% | 46.1 | 21 of 316 | 8.2% |
| close-copies/l2/copies/k=10 | 1.000 ± 0.000 | 4,613 | 4.6% | 12.0 | 1 of 316 | 0.4% |
| close-copies/l2/copies/k=50 | 0.994 ± 0.002 | 9,324 | 9.3% | 24.5 | 5 of 316 | 2.0% |
| close-copies/l2/copies/k=200 | 0.990 ± 0.002 | 19,317 | 19.3% | 51.5 | 25 of 316 | 9.8% |
| close-copies/cosine/unseen/k=10 | 0.992 ± 0.004 | 13,084 | 13.1% | 40.5 | 17 of 316 | 5.7% |
| close-copies/cosine/unseen/k=50 | 0.995 ± 0.002 | 15,677 | 15.7% | 48.5 | 18 of 316 | 6.0% |
| close-copies/cosine/copies/k=10 | 1.000 ± 0.000 | 3,782 | 3.8% | 11.6 | 1 of 316 | 0.3% |
| close-copies/cosine/copies/k=50 | 0.991 ± 0.002 | 7,201 | 7.2% | 22.1 | 5 of 316 | 1.7% |
| close-copies/cosine/copies/k=200 | 0.991 ± 0.002 | 16,129 | 16.1% | 50.0 | 23 of 316 | 7.6% |
| close-copies/dot/unseen/k=10 | 0.989 ± 0.002 | 26,754 | 26.8% | 117.2 | 69 of 316 | 15.6% |
| close-copies/dot/unseen/k=50 | 0.984 ± 0.001 | 26,976 | 27.0% | 117.8 | 76 of 316 | 17.4% |
| close-copies/dot/copies/k=10 | 0.984 ± 0.002 | 24,768 | 24.8% | 109.7 | 60 of 316 | 13.3% |
| close-copies/dot/copies/k=50 | 0.981 ± 0.001 | 25,299 | 25.3% | 111.8 | 73 of 316 | 16.5% |
| close-copies/dot/copies/k=200 | 0.992 ± 0.000 | 36,367 | 36.4% | 153.5 | 91 of 316 | 21.2% |
| categories/l2/unseen/k=50 | 1.000 ± 0.000 | 20,213 | 20.2% | 42.7 | 1 of 316 | 0.4% |
| categories/l2/profiles/k=50 | 1.000 ± 0.000 | 77,986 | 78.0% | 187.8 | 172 of 316 | 76.2% |
| categories/l2/unseen/independent-2%/k=50 | 0.999 ± 0.000 | 1,962 | 99.0% | 310.5 | 169 of 316 | 74.3% |
| categories/l2/unseen/independent-20%/k=50 | 0.996 ± 0.001 | 14,008 | 69.7% | 160.5 | 104 of 316 | 50.1% |
| categories/l2/unseen/half-of-categories/k=50 | 0.999 ± 0.000 | 33,507 | 66.9% | 157.9 | 103 of 316 | 49.4% |
| categories/l2/first/other-categories/k=50 | 0.999 ± 0.000 | 68,086 | 75.7% | 181.3 | 128 of 316 | 58.9% |
| categories/cosine/unseen/k=50 | 1.000 ± 0.000 | 8,546 | 8.5% | 28.0 | 1 of 316 | 0.4% |
| categories/cosine/profiles/k=50 | 0.999 ± 0.000 | 76,053 | 76.1% | 239.7 | 46 of 316 | 14.7% |
| categories/cosine/unseen/independent-2%/k=50 | 0.997 ± 0.000 | 1,837 | 92.7% | 294.2 | 160 of 316 | 50.6% |
| categories/cosine/unseen/independent-20%/k=50 | 0.985 ± 0.002 | 10,641 | 52.9% | 171.4 | 78 of 316 | 24.8% |
| categories/cosine/unseen/half-of-categories/k=50 | 0.996 ± 0.002 | 25,933 | 51.8% | 166.5 | 58 of 316 | 18.4% |
| categories/cosine/first/other-categories/k=50 | 0.997 ± 0.001 | 63,872 | 71.0% | 227.6 | 105 of 316 | 33.2% |
| categories/dot/unseen/k=50 | 1.000 ± 0.000 | 51,542 | 51.5% | 134.0 | 14 of 316 | 2.4% |
| categories/dot/profiles/k=50 | 0.999 ± 0.000 | 72,838 | 72.8% | 171.9 | 112 of 316 | 32.6% |
| categories/dot/unseen/independent-2%/k=50 | 0.998 ± 0.000 | 1,939 | 97.9% | 303.2 | 196 of 316 | 64.8% |
| categories/dot/unseen/independent-20%/k=50 | 0.993 ± 0.001 | 15,361 | 76.4% | 206.9 | 146 of 316 | 45.3% |
| categories/dot/unseen/half-of-categories/k=50 | 0.998 ± 0.000 | 37,072 | 74.0% | 197.0 | 128 of 316 | 38.4% |
| categories/dot/first/other-categories/k=50 | 0.995 ± 0.001 | 70,394 | 78.2% | 209.3 | 160 of 316 | 50.5% |
| deleted-categories/l2/first/k=50 | 0.993 ± 0.001 | 61,209 | 68.0% | 137.2 | 137 of 316 | 70.6% |
| deleted-categories/cosine/first/k=50 | 0.978 ± 0.004 | 41,899 | 46.6% | 137.1 | 89 of 316 | 31.3% |
| deleted-categories/dot/first/k=50 | 0.976 ± 0.002 | 61,224 | 68.0% | 153.2 | 167 of 316 | 60.2% |
| distant-new-categories/l2/unseen/k=50 | 0.980 ± 0.001 | 4,656 | 4.6% | 15.4 | 12 of 316 | 3.7% |
| distant-new-categories/l2/new/k=50 | 1.000 ± 0.000 | 52,356 | 52.2% | 172.8 | 43 of 316 | 12.5% |
| distant-new-categories/cosine/unseen/k=50 | 0.983 ± 0.001 | 3,887 | 3.9% | 12.7 | 9 of 316 | 2.9% |
| distant-new-categories/cosine/new/k=50 | 0.991 ± 0.001 | 89,580 | 89.3% | 292.2 | 225 of 316 | 71.1% |
| distant-new-categories/dot/unseen/k=50 | 0.983 ± 0.001 | 9,429 | 9.4% | 37.0 | 24 of 316 | 6.2% |
| distant-new-categories/dot/new/k=50 | 0.967 ± 0.001 | 77,030 | 76.8% | 242.7 | 243 of 316 | 78.0% |
| nearby-new-categories/l2/unseen/k=50 | 0.982 ± 0.001 | 4,751 | 4.7% | 15.7 | 12 of 316 | 3.7% |
| nearby-new-categories/l2/new/k=50 | 0.997 ± 0.000 | 26,702 | 26.6% | 87.0 | 30 of 316 | 9.3% |
| nearby-new-categories/cosine/unseen/k=50 | 0.985 ± 0.001 | 3,837 | 3.8% | 12.3 | 9 of 316 | 2.9% |
| nearby-new-categories/cosine/new/k=50 | 1.000 ± 0.000 | 35,199 | 35.1% | 113.3 | 19 of 316 | 6.5% |
| nearby-new-categories/dot/unseen/k=50 | 0.984 ± 0.001 | 9,305 | 9.3% | 36.3 | 23 of 316 | 6.0% |
| nearby-new-categories/dot/new/k=50 | 0.994 ± 0.001 | 30,593 | 30.5% | 105.5 | 34 of 316 | 9.1% |
| offset/l2/unseen/k=10 | 0.985 ± 0.002 | 3,467 | 3.5% | 11.6 | 8 of 316 | 2.4% |
| offset/l2/unseen/k=50 | 0.978 ± 0.001 | 4,326 | 4.3% | 14.5 | 12 of 316 | 3.7% |
| offset/cosine/unseen/k=10 | 0.986 ± 0.002 | 3,275 | 3.3% | 11.0 | 8 of 316 | 2.4% |
| offset/cosine/unseen/k=50 | 0.978 ± 0.001 | 4,064 | 4.1% | 13.6 | 12 of 316 | 3.6% |
| offset/dot/unseen/k=10 | 1.000 ± 0.000 | 443 | 0.4% | 2.0 | 1 of 316 | 0.1% |
| offset/dot/unseen/k=50 | 1.000 ± 0.000 | 443 | 0.4% | 2.0 | 1 of 316 | 0.1% |
| duplicates/l2/unseen/k=10 | 0.986 ± 0.005 | 4,125 | 4.1% | 14.1 | 8 of 316 | 2.6% |
| duplicates/l2/unseen/k=50 | 0.988 ± 0.003 | 4,973 | 5.0% | 17.0 | 10 of 316 | 3.3% |
| duplicates/cosine/unseen/k=10 | 0.986 ± 0.005 | 3,120 | 3.1% | 10.9 | 8 of 316 | 2.6% |
| duplicates/cosine/unseen/k=50 | 0.992 ± 0.002 | 4,127 | 4.1% | 14.4 | 8 of 316 | 2.6% |
| duplicates/dot/unseen/k=10 | 0.991 ± 0.001 | 8,910 | 8.9% | 35.1 | 18 of 316 | 4.6% |
| duplicates/dot/unseen/k=50 | 0.982 ± 0.001 | 8,682 | 8.7% | 34.3 | 24 of 316 | 6.3% |
| varying-norms/l2/unseen/k=10 | 0.987 ± 0.002 | 15,017 | 15.0% | 14.9 | 6 of 316 | 16.3% |
| varying-norms/l2/unseen/k=50 | 0.983 ± 0.002 | 17,478 | 17.5% | 20.4 | 11 of 316 | 22.6% |
| varying-norms/cosine/unseen/k=10 | 0.990 ± 0.001 | 3,088 | 3.1% | 10.1 | 6 of 316 | 1.9% |
| varying-norms/cosine/unseen/k=50 | 0.984 ± 0.001 | 3,851 | 3.9% | 12.5 | 9 of 316 | 2.9% |
| varying-norms/dot/unseen/k=10 | 0.986 ± 0.002 | 2,236 | 2.2% | 36.7 | 24 of 316 | 1.5% |
| varying-norms/dot/unseen/k=50 | 0.982 ± 0.001 | 2,519 | 2.5% | 40.6 | 31 of 316 | 2.1% |
| text/l2/unseen/k=10 | 0.988 ± 0.002 | 60,559 | 30.3% | 131.4 | 55 of 447 | 13.2% |
| text/l2/unseen/k=50 | 0.991 ± 0.001 | 84,060 | 42.0% | 182.9 | 70 of 447 | 16.7% |
| text/l2/profiles/k=50 | 0.994 ± 0.001 | 150,561 | 75.3% | 328.2 | 253 of 447 | 58.6% |
| text/l2/unseen/independent-2%/k=50 | 0.996 ± 0.000 | 3,376 | 85.3% | 378.9 | 189 of 447 | 43.7% |
| text/l2/unseen/k=1 | 0.990 ± 0.004 | 41,456 | 20.7% | 89.6 | 29 of 447 | 7.0% |
| text/l2/unseen/k=200 | 0.995 ± 0.000 | 122,001 | 61.0% | 267.4 | 94 of 447 | 22.3% |
| text/l2/unseen/k=1000 | 0.996 ± 0.000 | 150,393 | 75.2% | 332.6 | 152 of 447 | 35.5% |
| text/l2/unseen/k=10000 | 0.994 ± 0.001 | 168,782 | 84.4% | 373.8 | 264 of 447 | 60.4% |
| text/cosine/unseen/k=10 | 0.978 ± 0.002 | 41,794 | 20.9% | 93.6 | 51 of 447 | 11.7% |
| text/cosine/unseen/k=50 | 0.977 ± 0.002 | 50,608 | 25.3% | 113.0 | 61 of 447 | 14.0% |
| text/cosine/profiles/k=50 | 0.995 ± 0.001 | 118,497 | 59.2% | 257.9 | 118 of 447 | 28.2% |
| text/cosine/unseen/independent-2%/k=50 | 0.995 ± 0.001 | 3,377 | 85.4% | 381.5 | 175 of 447 | 39.9% |
| text/cosine/unseen/k=1 | 0.984 ± 0.006 | 29,571 | 14.8% | 66.3 | 30 of 447 | 6.9% |
| text/cosine/unseen/k=200 | 0.987 ± 0.001 | 78,764 | 39.4% | 175.1 | 80 of 447 | 18.3% |
| text/cosine/unseen/k=1000 | 0.992 ± 0.001 | 121,690 | 60.8% | 270.6 | 124 of 447 | 28.4% |
| text/cosine/unseen/k=10000 | 0.991 ± 0.001 | 153,599 | 76.8% | 342.3 | 242 of 447 | 54.9% |
| text/dot/unseen/k=10 | 0.992 ± 0.001 | 89,767 | 44.9% | 221.2 | 93 of 447 | 18.4% |
| text/dot/unseen/k=50 | 0.986 ± 0.001 | 84,525 | 42.3% | 208.5 | 114 of 447 | 22.9% |
| text/dot/profiles/k=50 | 0.967 ± 0.001 | 100,179 | 50.1% | 251.7 | 212 of 447 | 43.0% |
| text/dot/unseen/independent-2%/k=50 | 0.997 ± 0.000 | 3,401 | 86.0% | 393.0 | 214 of 447 | 45.8% |
| text/dot/unseen/k=1 | 0.992 ± 0.004 | 85,196 | 42.6% | 210.8 | 62 of 447 | 11.9% |
| text/dot/unseen/k=200 | 0.990 ± 0.001 | 111,556 | 55.8% | 268.2 | 146 of 447 | 30.0% |
| text/dot/unseen/k=1000 | 0.992 ± 0.001 | 139,750 | 69.9% | 327.0 | 194 of 447 | 41.0% |
| text/dot/unseen/k=10000 | 0.990 ± 0.001 | 161,703 | 80.9% | 372.6 | 287 of 447 | 62.6% |
| text-768/l2/unseen/k=10 | 0.997 ± 0.001 | 32,953 | 33.0% | 102.6 | 27 of 316 | 8.8% |
| text-768/l2/unseen/k=50 | 0.996 ± 0.001 | 46,141 | 46.1% | 143.8 | 43 of 316 | 14.1% |
| text-768/l2/profiles/k=50 | 0.994 ± 0.001 | 85,509 | 85.5% | 266.6 | 245 of 316 | 78.6% |
| text-768/l2/unseen/independent-2%/k=50 | 0.998 ± 0.000 | 1,868 | 94.3% | 297.6 | 149 of 316 | 47.5% |
| text-768/cosine/unseen/k=10 | 0.991 ± 0.001 | 23,027 | 23.0% | 72.5 | 27 of 316 | 8.8% |
| text-768/cosine/unseen/k=50 | 0.987 ± 0.001 | 27,380 | 27.4% | 86.0 | 39 of 316 | 12.7% |
| text-768/cosine/profiles/k=50 | 0.993 ± 0.001 | 64,081 | 64.1% | 198.1 | 108 of 316 | 35.9% |
| text-768/cosine/unseen/independent-2%/k=50 | 0.997 ± 0.000 | 1,825 | 92.1% | 291.0 | 133 of 316 | 42.8% |
| text-768/dot/unseen/k=10 | 0.994 ± 0.001 | 44,552 | 44.6% | 154.0 | 59 of 316 | 16.9% |
| text-768/dot/unseen/k=50 | 0.989 ± 0.001 | 42,466 | 42.5% | 146.8 | 73 of 316 | 21.1% |
| text-768/dot/profiles/k=50 | 0.977 ± 0.001 | 48,355 | 48.4% | 170.0 | 131 of 316 | 37.0% |
| text-768/dot/unseen/independent-2%/k=50 | 0.996 ± 0.000 | 1,718 | 86.7% | 280.4 | 166 of 316 | 50.0% |
| text-relisted/l2/unseen/k=10 | 0.996 ± 0.001 | 46,726 | 38.9% | 113.8 | 36 of 346 | 13.3% |
| text-relisted/l2/unseen/k=50 | 0.997 ± 0.001 | 55,185 | 46.0% | 134.7 | 39 of 346 | 14.4% |
| text-relisted/l2/copies/k=10 | 1.000 ± 0.000 | 6,653 | 5.5% | 15.8 | 1 of 346 | 0.4% |
| text-relisted/l2/copies/k=50 | 0.997 ± 0.001 | 18,957 | 15.8% | 46.0 | 1 of 346 | 0.4% |
| text-relisted/l2/copies/k=200 | 0.996 ± 0.001 | 52,182 | 43.5% | 129.3 | 38 of 346 | 14.0% |
| text-relisted/cosine/unseen/k=10 | 0.996 ± 0.002 | 41,984 | 35.0% | 118.3 | 31 of 346 | 9.9% |
| text-relisted/cosine/unseen/k=50 | 0.997 ± 0.001 | 48,489 | 40.4% | 136.2 | 34 of 346 | 10.8% |
| text-relisted/cosine/copies/k=10 | 0.998 ± 0.001 | 4,763 | 4.0% | 13.1 | 1 of 346 | 0.3% |
| text-relisted/cosine/copies/k=50 | 0.997 ± 0.001 | 9,026 | 7.5% | 25.2 | 1 of 346 | 0.3% |
| text-relisted/cosine/copies/k=200 | 0.991 ± 0.001 | 34,523 | 28.8% | 97.6 | 29 of 346 | 9.2% |
| text-relisted/dot/unseen/k=10 | 0.997 ± 0.001 | 70,845 | 59.0% | 195.6 | 63 of 346 | 17.5% |
| text-relisted/dot/unseen/k=50 | 0.993 ± 0.001 | 67,281 | 56.1% | 183.8 | 77 of 346 | 21.6% |
| text-relisted/dot/copies/k=10 | 0.998 ± 0.001 | 33,520 | 27.9% | 97.4 | 3 of 346 | 0.8% |
| text-relisted/dot/copies/k=50 | 0.996 ± 0.001 | 44,584 | 37.2% | 129.0 | 12 of 346 | 3.1% |
| text-relisted/dot/copies/k=200 | 0.990 ± 0.001 | 59,570 | 49.6% | 166.7 | 83 of 346 | 23.3% |
| images/l2/unseen/k=10 | 0.996 ± 0.001 | 5,023 | 7.4% | 18.7 | 9 of 261 | 3.6% |
| images/l2/unseen/k=50 | 0.996 ± 0.000 | 6,246 | 9.2% | 23.3 | 12 of 261 | 4.8% |
| images/l2/profiles/k=50 | 1.000 ± 0.000 | 31,617 | 46.5% | 119.8 | 40 of 261 | 15.7% |
| images/l2/unseen/independent-2%/k=50 | 0.999 ± 0.000 | 1,235 | 90.2% | 235.1 | 45 of 261 | 17.9% |
| images/l2/unseen/half-of-categories/k=50 | 0.998 ± 0.000 | 15,799 | 46.4% | 113.2 | 80 of 261 | 31.2% |
| images/l2/unseen/k=1 | 0.998 ± 0.002 | 4,173 | 6.1% | 15.6 | 7 of 261 | 2.8% |
| images/l2/unseen/k=200 | 0.997 ± 0.000 | 9,766 | 14.4% | 36.5 | 17 of 261 | 6.8% |
| images/l2/unseen/k=1000 | 0.998 ± 0.000 | 17,090 | 25.1% | 64.2 | 30 of 261 | 12.0% |
| images/l2/unseen/k=10000 | 0.998 ± 0.001 | 36,166 | 53.2% | 138.8 | 98 of 261 | 37.8% |
| images/cosine/unseen/k=10 | 0.995 ± 0.001 | 5,100 | 7.5% | 19.4 | 9 of 261 | 3.6% |
| images/cosine/unseen/k=50 | 0.995 ± 0.001 | 6,394 | 9.4% | 24.2 | 12 of 261 | 4.8% |
| images/cosine/profiles/k=50 | 0.999 ± 0.000 | 25,293 | 37.2% | 99.1 | 34 of 261 | 12.8% |
| images/cosine/unseen/independent-2%/k=50 | 0.999 ± 0.000 | 1,230 | 89.9% | 234.1 | 45 of 261 | 17.7% |
| images/cosine/unseen/half-of-categories/k=50 | 0.999 ± 0.000 | 16,058 | 47.2% | 115.4 | 81 of 261 | 31.5% |
| images/cosine/unseen/k=1 | 0.998 ± 0.002 | 4,281 | 6.3% | 16.3 | 8 of 261 | 3.2% |
| images/cosine/unseen/k=200 | 0.997 ± 0.000 | 9,791 | 14.4% | 37.3 | 17 of 261 | 6.8% |
| images/cosine/unseen/k=1000 | 0.998 ± 0.000 | 16,773 | 24.7% | 64.3 | 29 of 261 | 11.4% |
| images/cosine/unseen/k=10000 | 0.998 ± 0.001 | 36,798 | 54.1% | 143.3 | 93 of 261 | 35.3% |
| images/dot/unseen/k=10 | 0.996 ± 0.001 | 5,784 | 8.5% | 41.7 | 20 of 261 | 3.9% |
| images/dot/unseen/k=50 | 0.987 ± 0.001 | 5,988 | 8.8% | 42.8 | 27 of 261 | 5.5% |
| images/dot/profiles/k=50 | 0.996 ± 0.001 | 10,646 | 15.7% | 71.4 | 38 of 261 | 7.3% |
| images/dot/unseen/independent-2%/k=50 | 1.000 ± 0.000 | 1,366 | 99.8% | 260.6 | 65 of 261 | 16.4% |
| images/dot/unseen/half-of-categories/k=50 | 0.997 ± 0.001 | 6,524 | 19.2% | 78.1 | 60 of 261 | 15.6% |
| images/dot/unseen/k=1 | 0.996 ± 0.003 | 6,027 | 8.9% | 42.3 | 15 of 261 | 2.8% |
| images/dot/unseen/k=200 | 0.990 ± 0.001 | 9,175 | 13.5% | 60.9 | 36 of 261 | 7.6% |
| images/dot/unseen/k=1000 | 0.995 ± 0.000 | 15,447 | 22.7% | 92.6 | 55 of 261 | 12.5% |
| images/dot/unseen/k=10000 | 0.998 ± 0.000 | 37,037 | 54.5% | 177.8 | 126 of 261 | 34.6% |
| images-relisted/l2/unseen/k=10 | 0.996 ± 0.002 | 5,415 | 9.0% | 20.5 | 8 of 245 | 3.7% |
| images-relisted/l2/unseen/k=50 | 0.998 ± 0.000 | 6,552 | 10.9% | 24.9 | 10 of 245 | 4.6% |
| images-relisted/l2/copies/k=10 | 0.997 ± 0.001 | 2,372 | 4.0% | 8.8 | 1 of 245 | 0.5% |
| images-relisted/l2/copies/k=50 | 1.000 ± 0.000 | 3,855 | 6.4% | 14.6 | 2 of 245 | 0.9% |
| images-relisted/l2/copies/k=200 | 0.998 ± 0.000 | 7,672 | 12.8% | 29.5 | 10 of 245 | 4.6% |
| images-relisted/l2/unseen/half-of-categories/k=50 | 0.999 ± 0.000 | 14,025 | 48.3% | 109.0 | 77 of 245 | 33.3% |
| images-relisted/cosine/unseen/k=10 | 0.998 ± 0.001 | 5,968 | 9.9% | 23.0 | 9 of 245 | 4.2% |
| images-relisted/cosine/unseen/k=50 | 0.999 ± 0.000 | 6,956 | 11.6% | 26.8 | 10 of 245 | 4.6% |
| images-relisted/cosine/copies/k=10 | 0.997 ± 0.001 | 2,376 | 4.0% | 8.9 | 2 of 245 | 0.9% |
| images-relisted/cosine/copies/k=50 | 1.000 ± 0.000 | 3,604 | 6.0% | 13.5 | 2 of 245 | 0.9% |
| images-relisted/cosine/copies/k=200 | 0.998 ± 0.000 | 7,121 | 11.9% | 27.4 | 9 of 245 | 4.1% |
| images-relisted/cosine/unseen/half-of-categories/k=50 | 1.000 ± 0.000 | 11,994 | 41.3% | 99.5 | 84 of 245 | 36.3% |
| images-relisted/dot/unseen/k=10 | 0.982 ± 0.002 | 4,636 | 7.7% | 31.5 | 12 of 245 | 2.8% |
| images-relisted/dot/unseen/k=50 | 0.964 ± 0.001 | 5,355 | 8.9% | 35.6 | 27 of 245 | 6.9% |
| images-relisted/dot/copies/k=10 | 0.976 ± 0.002 | 4,553 | 7.6% | 30.9 | 14 of 245 | 3.3% |
| images-relisted/dot/copies/k=50 | 0.964 ± 0.001 | 5,252 | 8.8% | 34.8 | 26 of 245 | 6.7% |
| images-relisted/dot/copies/k=200 | 0.973 ± 0.001 | 9,890 | 16.5% | 59.9 | 46 of 245 | 12.8% |
| images-relisted/dot/unseen/half-of-categories/k=50 | 0.984 ± 0.001 | 6,730 | 23.2% | 79.1 | 56 of 245 | 17.7% |

245 of 245 cases reached their target recall.
