; The two bounds of docs/protocol.md, for any budget, any number of moves on a path, and any window that is
; long enough. It follows one true path, and the lie that leaves the truth along it, one tick at a time.
;
; The script first defines two constants: `slack`, by which the window exceeds the stall at the least,
; and `both-run`, which lets the lie's timer run beside the truth's. The rules are a slack of 1, and false.

(declare-const budget Int)
(declare-const moves Int)
(declare-const window Int)
(define-fun stall () Int (+ (* 2 moves) budget))
(assert (and (>= budget 0) (>= moves 1) (>= window (+ stall slack))))

; made counts the true moves so far, and waited the ticks of the one that is due. lie and truth are totals.
(declare-datatypes () ((Path (path (made Int) (waited Int) (spent Int) (ticks Int) (lie Int) (truth Int)))))
(declare-const before Path)
(declare-const after Path)
(declare-const gain Int)

(define-fun tick ((m Int) (w Int) (s Int) (l Int) (t Int)) Bool
  (= after (path m w (+ (spent before) s) (+ (ticks before) 1) (+ (lie before) l) (+ (truth before) t))))

(define-fun step () Bool (and (<= 0 gain 1) (or
  ; No move is due, so the true path's timer runs.
  (tick (made before) (waited before) 0 (ite both-run gain 0) 1)
  ; A move is due, so the lie's timer may run. It is the move's first tick, or it is made, or it is censored.
  (and (< (made before) moves) (or
    (and (= (waited before) 0) (tick (made before) 1 0 gain 0))
    (tick (+ (made before) 1) 0 0 gain 0)
    (and (< (spent before) budget) (tick (made before) (waited before) 1 gain 0)))))))

(define-fun invariant ((p Path)) Bool (and
  (<= 0 (made p) moves) (<= 0 (waited p) 1) (<= 0 (spent p) budget)
  (=> (= (made p) moves) (= (waited p) 0))
  (<= (+ (lie p) (truth p)) (ticks p))
  (<= (- (ticks p) (truth p)) (+ (* 2 (made p)) (waited p) (spent p)))))

; Each query looks for a counterexample, so each answer must be unsat. The invariant holds at the start,
(push) (assert (not (invariant (path 0 0 0 0 0 0)))) (check-sat) (pop)
; and each tick keeps it.
(push) (assert (and (invariant before) step (not (invariant after)))) (check-sat) (pop)
; It implies that the lie gains at most the stall, and so never reaches the window,
(push) (assert (and (invariant before) (or (> (lie before) stall) (>= (lie before) window)))) (check-sat) (pop)
; and that the truth reaches the window at most the stall late.
(push) (assert (and (invariant before) (>= (ticks before) (+ window stall)) (< (truth before) window))) (check-sat) (pop)
